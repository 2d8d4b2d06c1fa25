#pragma once

#include "run/runtime/loader/elf.h"

namespace ahead::run {

// A program that is built with AddressSanitizer or LeakSanitizer traces itself as it exits, to look
// for leaks. It can do that only outside the job. `fd` has it open. Returns 1, 0 or an error.
long checks_for_leaks(const ElfImage& image, int fd, const char* const* environment);

}  // namespace ahead::run

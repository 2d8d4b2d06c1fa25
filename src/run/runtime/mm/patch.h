// The fast path. A trap costs about 3 µs, so the commonest calls are reached by a jump instead. The
// job keeps one patched copy of each small library's code, which every process then maps in its
// place. A site that is missed still traps: this is never needed for correctness.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Maps code from a local file, as mmap with MAP_PRIVATE and MAP_FIXED would.
long map_code(char* address, size_t length, int fd, uint64_t offset);

}  // namespace ahead::run

// The runtime's side of run/state/code_copies.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Whether a segment of this open file could come from a copy. Only then is it worth aligning.
bool may_copy_code(int fd, uint64_t length);
// For a segment of the process's program, once the kernel has mapped it and so has allowed that.
void put_code_copy_in_place(uint64_t address, uint64_t length, int protection, int fd, uint64_t offset);

// Before the process looks at its own mappings in /proc, as it may to find its symbols or its
// folder. It gets the real files back, and later processes load those files as they are.
void give_up_code_copies_before(std::string_view path_in_own_proc);

}  // namespace ahead::run

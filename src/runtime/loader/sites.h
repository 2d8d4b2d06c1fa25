// Finds and rewrites system call sites in x86-64 code. It makes no system call.
#pragma once

#include <cstdint>
#include <span>

namespace ahead {

// Whether `code` has a site that patch_sites() would rewrite.
bool has_sites(std::span<const uint8_t> code);

// Points each site at a stub in the zeros that pad `code` to a page, for as many as fit. The stub
// jumps through %gs:THREAD_FAST_ENTRY with the call's number in %rax, and in %rcx the address of a
// syscall instruction: the runtime goes on there to trap after all, or just after it.
void patch_sites(std::span<uint8_t> code);

}  // namespace ahead

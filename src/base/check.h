// Assertions, which stay on in production: stopping loses no saved work, and carrying on from a
// state that was thought impossible could. This header is freestanding.
#pragma once

namespace ahead::inline base {

// Prints "ahead: internal error at FILE:LINE: CONDITION" and ends the program. The runtime, which
// has no libc and whose standard error belongs to somebody else, has a definition of its own that
// hands the same line to the job's supervisor: see run/state/failure.h.
[[noreturn, gnu::cold]] void check_failed(const char* condition, const char* file, int line);

}  // namespace ahead::inline base

// For what only a bug of ours can make false. Bad input and failed system calls get errors instead.
#define AHEAD_CHECK(condition) \
  ((condition) ? void() : ::ahead::check_failed(#condition, __FILE__, __LINE__))

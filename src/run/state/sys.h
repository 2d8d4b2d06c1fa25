// System calls without libc. Each returns its result, or minus an errno.
#pragma once

#include <sys/syscall.h>

#include <cerrno>
#include <ctime>
#include <type_traits>

#include "base/check.h"
#include "base/limits.h"
#include "fs/inode.h"
#include "run/state/lock_annotations.h"

namespace ahead::run {

#ifdef AHEAD_SIMULATED_KERNEL  // see docs/internals/simulator.md
long raw_syscall(long number, long a = 0, long b = 0, long c = 0, long d = 0, long e = 0,
                 long f = 0);
uint64_t read_cycle_counter();
#else
inline uint64_t read_cycle_counter() { return __builtin_ia32_rdtsc(); }

inline long raw_syscall(long number, long a = 0, long b = 0, long c = 0, long d = 0, long e = 0,
                        long f = 0) {
  register long r10 asm("r10") = d;
  register long r8 asm("r8") = e;
  register long r9 asm("r9") = f;
  asm volatile("syscall"
               : "+a"(number)
               : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
               : "rcx", "r11", "memory");
  return number;
}
#endif

template <class T>
long as_word(T value) {
  if constexpr (std::is_pointer_v<T> || std::is_null_pointer_v<T>) {
    return reinterpret_cast<long>(value);
  } else {
    return static_cast<long>(value);
  }
}

long sys(long number, auto... arguments) { return raw_syscall(number, as_word(arguments)...); }

constexpr Time to_time(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }
constexpr timespec to_span(Time time) { return {time / kSecond, time % kSecond}; }

inline Time read_clock(clockid_t clock = CLOCK_MONOTONIC) {
  timespec now{};
  sys(SYS_clock_gettime, clock, &now);
  return to_time(now);
}

}  // namespace ahead::run

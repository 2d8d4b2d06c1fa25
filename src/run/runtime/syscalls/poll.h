// Waiting for descriptors: the kernel watches its own, and the wake signal tells of the job's
// pipes.
#pragma once

#include <poll.h>
#include <sys/epoll.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// If it `matters`, a pipe counts as ready only once its count of changes is no longer `reported`.
struct PipeEdge {
  bool matters;
  uint64_t reported, now;
};

// Returns how many are ready; perhaps 0 before the time is up. `edges` has one for each of `fds`.
long poll_once(std::span<pollfd> fds, timespec* timeout, const uint64_t* mask,
               PipeEdge* edges = nullptr);

inline bool has_passed(const timespec* timeout) {
  return timeout && timeout->tv_sec == 0 && timeout->tv_nsec == 0;
}

inline std::optional<timespec> from_milliseconds(int milliseconds) {
  return milliseconds < 0 ? std::nullopt : std::optional(to_span(milliseconds * kMillisecond));
}

long sys_poll(pollfd* fds, size_t count, int milliseconds);
long sys_ppoll(pollfd* fds, size_t count, timespec* timeout, const uint64_t* mask);
long sys_select(int count, uint64_t* in, uint64_t* out, uint64_t* urgent, timeval* timeout);
long sys_pselect6(int count, uint64_t* in, uint64_t* out, uint64_t* urgent, timespec* timeout,
                  const uint64_t** mask);
long sys_nanosleep(const timespec* time, timespec* left);
long sys_clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left);

}  // namespace ahead::run

// Waiting for descriptors: the kernel watches its own, and a poke tells of the job's pipes.
#pragma once

#include <poll.h>
#include <sys/epoll.h>

#include "runtime/core/turn.h"

namespace ahead {

long sys_poll(pollfd* fds, size_t count, int milliseconds);
long sys_ppoll(pollfd* fds, size_t count, timespec* timeout, const uint64_t* mask);
long sys_select(int count, uint64_t* in, uint64_t* out, uint64_t* urgent, timeval* timeout);
long sys_pselect6(int count, uint64_t* in, uint64_t* out, uint64_t* urgent, timespec* timeout,
                  const uint64_t** mask);
long sys_epoll_ctl(int epoll, int operation, int fd, epoll_event* event);
long sys_epoll_wait(int epoll, epoll_event* events, int count, int milliseconds);
long sys_epoll_pwait(int epoll, epoll_event* events, int count, int milliseconds,
                     const uint64_t* mask);
long sys_epoll_pwait2(int epoll, epoll_event* events, int count, const timespec* timeout,
                      const uint64_t* mask);

long sys_nanosleep(const timespec* time, timespec* left);
long sys_clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left);

}  // namespace ahead

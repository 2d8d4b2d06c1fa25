#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_pipe2(int* ends, int flags);
long sys_eventfd2(unsigned count, int flags);
// `flags` may have MSG_DONTWAIT and MSG_NOSIGNAL.
long read_pipe(int fd, std::span<char> bytes, int flags = 0);
long write_pipe(int fd, std::span<const char> bytes, int flags = 0);
long unread_in_pipe(int fd);

// Which of POLLIN, POLLOUT, POLLHUP and POLLERR hold.
long pipe_events(int fd, short wanted) REQUIRES_JOB_LOCK;
// Hands the pipe to the kernel, for a call that only the kernel can make on it.
long make_pipe_real(int fd);
// The same for one that `fd` has been opened on through /proc, if it is the job's.
long make_reopened_pipe_real(int fd, uint64_t inode);

}  // namespace ahead::run

// The safety net: whatever cannot be undone waits until the process has no open guess, and is then
// left to the kernel.
#pragma once

#include <poll.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

inline long call_now(const SyscallArgs& call) {
  const long* a = call.arguments;
  return raw_syscall(call.number, a[0], a[1], a[2], a[3], a[4], a[5]);
}

// call_on_files() for a call whose offset we take before it and give back after. No other thread
// runs meanwhile.
long call_at_offset(const SyscallArgs& call);

// `roles` has a letter for each argument, up to the last that the kernel cannot take as it is:
//
//   f  a descriptor          p  a path             i  a process or thread id
//   d  where the next        l  the same, not      -  anything else
//      path starts              following a link
//
// A call on the share outlasts the daemon's end and an outage as vfs/mount_rule.h says.
long pass(const SyscallArgs& call, std::string_view roles, const char* reason);
// For a call that changes nothing outside the process, and so does not wait.
long pass_at_once(const SyscallArgs& call, std::string_view roles);

// Before the kernel closes a descriptor, or all of them. Outsiders may notice: a lock ends, or a
// peer sees the end of its stream. A checkpoint puts that off by keeping the description open, but
// there is none for a write that took no checkpoint, and none keeps an fcntl lock.
long await_saving_before_close(int fd);
long await_saving_before_exit();

// Sleeps as a blocking call on that descriptor would. 0, kRestart or -EINTR.
long sleep_until_ready(pollfd polled);
// 0 if a read (POLLIN) or a write (POLLOUT) of a pipe of the kernel's would not block now.
// Otherwise it sleeps as that call would, and the caller must start over or fail with EINTR.
long await_real_pipe(int fd, short events);

// A call that consumes input from its first argument, which a rollback could not give back.
long take_input(const SyscallArgs& call, const char* reason, bool nonblocking = false);

}  // namespace ahead::run

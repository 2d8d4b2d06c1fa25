// A pidfd for one of the job's processes names the Process, and so outlasts its rollbacks. It is a
// Pipe with no bytes, which lets poll and epoll watch it as they do the others.
#pragma once

#include <csignal>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_pidfd_open(pid_t pid, unsigned flags);
// For CLONE_PIDFD. The child may have ended and been forgotten already.
long open_pidfd_of_child(pid_t pid);
long sys_pidfd_send_signal(int fd, int signal, siginfo_t* info, unsigned flags);
// -ESRCH if its process has been forgotten, or is not the job's.
long pid_of_pidfd(int fd);

}  // namespace ahead::run

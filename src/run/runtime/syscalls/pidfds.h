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

// Whoever is sent a pidfd gets the kernel's, for the process's first pid. That lasts through
// rollbacks and passes signals on: see run/state/relay.h.
class PassedPidfds {
 public:
  PassedPidfds() {}  // leaves the room untouched
  PassedPidfds(const PassedPidfds&) = delete;
  ~PassedPidfds();

  // Leaves any other descriptor as it is. The new one is open for as long as this lives.
  long exchange(int& fd);

 private:
  static constexpr size_t kMostInMessage = 253;  // SCM_MAX_FD

  size_t count_ = 0;
  int opened_[kMostInMessage];
};

}  // namespace ahead::run

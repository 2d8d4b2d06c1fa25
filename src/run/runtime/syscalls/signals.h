#pragma once

#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_rt_sigaction(int signal, const SignalAction* action, SignalAction* old, size_t size);
long sys_rt_sigprocmask(int how, const uint64_t* set, uint64_t* old, size_t size);
long sys_rt_sigpending(uint64_t* set);
long sys_rt_sigsuspend(const uint64_t* mask);
long sys_rt_sigtimedwait(const uint64_t* set, siginfo_t* info, const timespec* timeout);
long sys_signalfd4(int fd, const uint64_t* set, size_t size, int flags);
// For a descriptor that has come over a socket.
void adopt_if_signalfd(int fd, bool cloexec);
// A read of a signalfd, whose records must name the job's own pids and children.
long read_signals(int fd, std::span<char> room);

// The kernel does not know of the signals that kernel/shared_signals.h holds. While this lives, a
// signalfd that wants one of them is readable all the same, to a poll or epoll that does not sleep.
class ShownSignals {
 public:
  ShownSignals();
  ShownSignals(const ShownSignals&) = delete;
  ~ShownSignals();

 private:
  uint64_t shown_ = 0;
};

long sys_sigaltstack(const stack_t* stack, stack_t* old);
long sys_kill(pid_t pid, int signal);
long sys_tgkill(pid_t pid, pid_t tid, int signal);

}  // namespace ahead::run

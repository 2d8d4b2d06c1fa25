#include "run/supervisor/stops.h"

#include <unistd.h>

#include "base/fd.h"
#include "base/proc.h"

namespace ahead::run {

// setpgid() needs the lock that the kernel holds while it signals a group.
void await_signals_to_group() { ::setpgid(0, ::getpgrp()); }

bool is_stopped(pid_t pid) {
  const auto stat = ProcStat::read(pid);
  return stat && stat->state == 'T';
}

bool is_still_stopped(pid_t pid) {
  await_signals_to_group();
  return is_stopped(pid);
}

sigset_t set_of(std::initializer_list<int> signals) {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : signals) sigaddset(&set, signal);
  return set;
}

bool is_pending(int signal) {
  await_signals_to_group();
  sigset_t pending;
  ::sigpending(&pending);
  return ::sigismember(&pending, signal) == 1;
}

std::optional<signalfd_siginfo> take_pending(const sigset_t& set) {
  siginfo_t info;
  const timespec at_once{};
  if (::sigtimedwait(&set, &info, &at_once) < 0) return std::nullopt;
  return signalfd_siginfo{.ssi_signo = static_cast<uint32_t>(info.si_signo),
                          .ssi_code = info.si_code,
                          .ssi_pid = static_cast<uint32_t>(info.si_pid),
                          .ssi_status = info.si_status,
                          .ssi_int = info.si_int};
}

int pending_job_control() {
  await_signals_to_group();
  sigset_t pending;
  ::sigpending(&pending);
  for (const int signal : {SIGCONT, SIGTSTP, SIGTTIN, SIGTTOU}) {
    if (::sigismember(&pending, signal) == 1) return signal;
  }
  return 0;
}

void raise_stop(int signal) {
  const sigset_t stop = set_of({signal});
  ::pthread_sigmask(SIG_BLOCK, &stop, nullptr);
  ::signal(signal, SIG_DFL);
  ::raise(signal);
}

// If the signal were unblocked and blocked again, a `kill -TSTP` that follows `bg` would act in
// between. The kernel takes a thread's own signals before those of its process, lowest first. So it
// takes the stop, and then the marker, whose handler blocks all the rest.
void let_raised_stop_act(int signal) {
  const int marker = SIGRTMAX;
  struct sigaction action {};
  action.sa_handler = [](int) {};
  sigfillset(&action.sa_mask);
  ::sigaction(marker, &action, nullptr);
  sigset_t others = action.sa_mask;
  sigdelset(&others, signal);
  sigdelset(&others, marker);
  if (::raise(marker) == 0) {
    ::sigsuspend(&others);
  } else {  // the user has too many signals queued
    const sigset_t stop = set_of({signal});
    ::pthread_sigmask(SIG_UNBLOCK, &stop, nullptr);
    ::pthread_sigmask(SIG_BLOCK, &stop, nullptr);
  }
}

}  // namespace ahead::run

#include "run/supervisor/start/signals.h"

#include <poll.h>
#include <sys/wait.h>

#include "run/state/sys.h"
#include "run/state/witness.h"
#include "run/supervisor/start/command_group.h"
#include "run/supervisor/start/launch.h"
#include "run/supervisor/stops.h"
#include "run/supervisor/terminal/own_terminal.h"

namespace ahead::run {
namespace {

constexpr int kStops[] = {SIGTSTP, SIGTTIN, SIGTTOU};

int pending_stop() {
  for (const int signal : kStops) {
    if (is_pending(signal)) return signal;
  }
  return 0;
}

// A child that continues us once the command's process has ended. 0 if none can be had.
pid_t start_waker(pid_t command) {
  const long opened = sys(SYS_pidfd_open, command, 0);
  if (opened < 0) return 0;
  const Fd handle(static_cast<int>(opened));
  const pid_t parent = ::getpid(), waker = ::fork();
  if (waker != 0) return waker < 0 ? 0 : waker;
  end_with_parent(parent);
  pollfd end{handle.get(), POLLIN};
  ::poll(&end, 1, -1);
  if (::getppid() == parent) ::kill(parent, SIGCONT);
  ::_exit(0);
}

}  // namespace

// SIGPIPE and SIGXFSZ name the writer as their sender.
bool is_our_own(const signalfd_siginfo& info) {
  if (info.ssi_code != SI_USER) return info.ssi_signo == SIGCHLD;
  return static_cast<pid_t>(info.ssi_pid) == ::getpid();
}

bool needs_passing_on(const signalfd_siginfo& info) {
  return !is_our_own(info) && !own_terminal().has_reached_command(info);
}

Signals::Signals() {
  sigfillset(&taken_);
  for (const int signal : {SIGTSTP, SIGTTIN, SIGTTOU, SIGCONT, SIGWINCH})
    sigdelset(&taken_, signal);
  ::sigprocmask(SIG_BLOCK, &taken_, &original_);
  all_ = Fd(::signalfd(-1, &taken_, SFD_CLOEXEC));
}

void Signals::take_job_control() {
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_BLOCK, &all, nullptr);
  ::signalfd(fd(), &all, 0);
  for (const int signal : {SIGCONT, SIGWINCH}) sigaddset(&taken_, signal);
  has_job_control_ = true;
}

void Signals::release_job_control() {
  if (!std::exchange(has_job_control_, false)) return;
  command_group().take_terminal_back();
  sigset_t mask;
  ::sigorset(&mask, &taken_, &original_);
  ::sigprocmask(SIG_SETMASK, &mask, nullptr);
}

signalfd_siginfo Signals::next() const {
  signalfd_siginfo info{};
  std::ignore = read_exactly(fd(), {reinterpret_cast<char*>(&info), sizeof info});
  return info;
}

std::optional<Signals::Heard> Signals::hear(GroupWitness& witness) {
  // SIGCHLD comes last: whether the command stays stopped depends on any SIGCONT before it.
  sigset_t first = taken_;
  sigdelset(&first, SIGCHLD);
  std::optional<signalfd_siginfo> info = take_pending(first);
  if (!info) info = take_pending(taken_);
  if (!info) {
    const int stop = has_job_control_ ? pending_stop() : 0;
    return stop ? hear_stop(stop, witness) : std::nullopt;
  }
  Heard heard{*info, witness.group_of(*info), needs_passing_on(*info)};
  if (heard.number() == SIGCONT) {
    asked_stop_ = 0;
    // The waker's is not for a command that a rollback has given a new process.
    if (waker_ && static_cast<pid_t>(info->ssi_pid) == std::exchange(waker_, 0))
      heard.is_for_command = false;
    if (pending_stop()) return std::nullopt;  // which has cancelled it, and the witness's copy too
  }
  if (heard.group && !is_our_own(*info) &&
      command_group().repeat(heard.number(), static_cast<pid_t>(info->ssi_pid)))
    heard.is_for_command = false;
  return heard;
}

// It stays pending while we think, so that a SIGCONT which comes meanwhile cancels it.
std::optional<Signals::Heard> Signals::hear_stop(int signal, GroupWitness& witness) {
  if (!witness.group_of({.ssi_signo = static_cast<uint32_t>(signal), .ssi_pid = kAnySender})) {
    const std::optional<signalfd_siginfo> info = take_pending(set_of({signal}));
    if (!info) return std::nullopt;
    if (needs_passing_on(*info)) {
      asked_stop_ = signal, is_stop_ignored_ = false;
      return Heard{.info = *info, .is_for_command = true};
    }
    ::raise(signal);  // it was the group's, before there was a witness
  }
  if (asks_for_terminal(signal) && command_group().take_terminal_back()) {
    ::kill(0, SIGCONT);
    return std::nullopt;
  }
  // Under `ssh -t` no shell could continue us. The kernel sees that only if no checkpoint has
  // stayed behind in our group.
  const bool has_left = command_group().repeat(signal, 0);
  if (has_left && ::getsid(0) == ::getpid()) {
    take_pending(set_of({signal}));
  } else if (signal == SIGTSTP && command_group().runs_on_after_stop()) {
    // It may yet stop itself, as a wrapper does once its child has stopped.
    if (take_pending(set_of({signal}))) asked_stop_ = signal, is_stop_ignored_ = true;
    return std::nullopt;
  }
  let_pending_act(signal);
  if (!is_pending(SIGCONT)) command_group().repeat(SIGCONT, 0);
  return std::nullopt;
}

bool Signals::stop_if_asked(pid_t command, bool awaits_terminal) {
  if (awaits_terminal && is_stop_ignored_) return false;
  if (!asked_stop_ || !is_still_stopped(command) || is_pending(SIGCONT)) return false;
  const int signal = std::exchange(asked_stop_, 0);
  ::raise(signal);  // first, so that the waker's SIGCONT cancels it
  if (!is_stop_ignored_) return let_pending_act(signal), true;
  // This may be another stop, by somebody who will continue the command alone, as cpulimit does.
  waker_ = start_waker(command);
  if (!waker_) return take_pending(set_of({signal})), false;
  let_pending_act(signal);
  ::kill(waker_, SIGKILL);
  ::waitpid(waker_, nullptr, 0);
  return true;
}

}  // namespace ahead::run

#pragma once

#include <sys/signalfd.h>
#include <sys/types.h>

#include <csignal>
#include <initializer_list>
#include <optional>

namespace ahead::run {

// Returns once each signal that has reached a member of any group has reached the others.
void await_signals_to_group();

// By a signal, as the kernel has it.
bool is_stopped(pid_t pid);
// The same, after any SIGCONT that has reached us has reached the rest of our process group.
bool is_still_stopped(pid_t pid);

inline bool asks_for_terminal(int signal) { return signal == SIGTTIN || signal == SIGTTOU; }
// The stop signals that can be caught.
inline bool is_terminal_stop(int signal) { return signal == SIGTSTP || asks_for_terminal(signal); }
// What a terminal sends for a key, or for a new size.
inline bool is_for_foreground(int signal) {
  return signal == SIGINT || signal == SIGQUIT || signal == SIGTSTP || signal == SIGWINCH;
}

sigset_t set_of(std::initializer_list<int> signals);
// These are for signals that the caller blocks. One counts as pending as soon as the kernel has
// begun to send it to the caller's group.
bool is_pending(int signal);
std::optional<signalfd_siginfo> take_pending(const sigset_t& set);
// SIGCONT or a stop signal, or else 0. Each kind discards the other, so this looks only once.
int pending_job_control();
// Sends the calling thread a stop signal, which is left blocked and has its default action.
void raise_stop(int signal);
// Returns once the process has been continued, or at once if a SIGCONT has cancelled that signal.
// No stop signal from anybody else acts meanwhile.
void let_raised_stop_act(int signal);

}  // namespace ahead::run

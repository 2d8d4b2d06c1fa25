// The signals that `ahead run` takes in its command's place.
#pragma once

#include <sys/signalfd.h>

#include <csignal>
#include <optional>

#include "base/fd.h"
#include "run/supervisor/start/group_witness.h"

namespace ahead::run {

class Signals {
 public:
  struct Heard {
    signalfd_siginfo info;
    pid_t group;  // that has had it too, or 0
    // False if it is our own, or the command is known to have had it. Otherwise it has had it if it
    // is a member of `group`.
    bool is_for_command;

    int number() const { return static_cast<int>(info.ssi_signo); }
  };

  // Takes all that would otherwise end us, since a scheduler may warn with any of them.
  Signals();
  // The rest: those that stop or continue us, and SIGWINCH. Not for a process that has a Copier.
  void take_job_control();
  // Once nothing reads them any more, so that Ctrl-Z still stops us.
  void release_job_control();

  const sigset_t& original_mask() const { return original_; }
  int fd() const { return all_.get(); }
  // Waits for one. Only without job control.
  signalfd_siginfo next() const;
  // Does not wait. If the whole group has been told to stop, this is where we do.
  std::optional<Heard> hear(GroupWitness& witness);
  // The command has stopped. False unless that follows a signal which we have passed on, or have
  // put off because the command ignores it. A wait for the terminal is no answer to the latter.
  bool stop_if_asked(pid_t command, bool awaits_terminal);

 private:
  std::optional<Heard> hear_stop(int signal, GroupWitness& witness);

  sigset_t original_, taken_;
  Fd all_;
  bool has_job_control_ = false;
  int asked_stop_ = 0;
  bool is_stop_ignored_ = false;  // that one, by the command
  pid_t waker_ = 0;               // until the next SIGCONT, which may be from it
};

// It tells of a child of ours, or of a write of ours that has failed.
bool is_our_own(const signalfd_siginfo& info);
// The terminal sends its signals to the whole group, the command included.
bool needs_passing_on(const signalfd_siginfo& info);

}  // namespace ahead::run

// The pseudo-terminal that `ahead shell` gives its job: see run/state/copied_output.h for why.
//
//   the user's session   ahead shell, with the Copier
//   the job's session      the leader, whose group the command starts in
//                            the supervisor
//                              the command, and all its processes
//
// The terminal is the kernel's, and so are its modes, its keys and its job control. The supervisor
// is in its session, so a plain program such as sudo has it as /dev/tty too.
#pragma once

#include <sys/signalfd.h>

#include "run/supervisor/start/options.h"
#include "run/supervisor/terminal/copier.h"

namespace ahead::run {

// Each call does what is right for a job without a terminal of its own, too.
class OwnTerminal {
 public:
  enum class Child : uint8_t { supervisor, command };

  // Makes one if the options ask for it, and there is a screen to copy it to.
  Status open(const JobOptions& options);
  bool exists() const { return screen_.has_value(); }

  // As fork(), but the child is on the job's terminal. The parent gets a process that stands for
  // the child: it passes the parent's signals on, and ends as the child does.
  Result<pid_t> fork(Child child);

  // For the supervisor: what it must keep open, and what it does before and after the command has
  // been started. The second also says which inherited streams are relayed.
  std::vector<int> descriptors() const;
  void describe_to_job(const JobOptions& options) const;
  void send_notices_to_copier() const;
  // Whom to ask, in place of standard error, whether that is a terminal and in which modes.
  int modes_fd() const { return is_error_on_screen_ ? slave_.get() : STDERR_FILENO; }

  // Whether the command has been sent the same signal, by the terminal.
  bool has_reached_command(const signalfd_siginfo& info) const;
  // Gives the user's shell its terminal back and stops, if the command is stopped.
  void follow_command() const;
  // Shows the rest, and hangs up. See Copier::finish().
  void close(bool is_asked_for);

 private:
  void type_unseen(const std::string& keys) const;
  void start_session(pid_t front, pid_t front_group, pid_t script, Child child);

  std::optional<Screen> screen_;
  Copier::Ends copiers_;
  Fd slave_, to_copier_, notices_;
  Fd farewell_, guards_end_;  // a pipe: see guard_screen()
  Fd standard_error_;         // as it was, if it was the screen
  bool is_error_on_screen_ = false;
  uint64_t mark_secret_ = 0;
  pid_t leader_ = 0;
  Copier* copier_ = nullptr;
};

// A process has one controlling terminal.
OwnTerminal& own_terminal();

}  // namespace ahead::run

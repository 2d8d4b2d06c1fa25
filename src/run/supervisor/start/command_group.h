// At a prompt a command leads its process group, so the setpgid(0, 0) of `timeout` changes nothing.
// In a job that group's leader is `ahead run`, or the leader of the job's own session, and the call
// moves the command to a second group. This makes the two act as one: the second gets the signals
// of the first, and is lent the terminal when it asks for that.
#pragma once

#include <sys/types.h>

#include <atomic>

#include "base/result.h"

namespace ahead::run {

class CommandGroup {
 public:
  // Before any fork, since all who serve the job share this.
  static Status make();

  // For whoever starts or resumes the command. After a rollback, a group that it has made bears the
  // id of an earlier real process: that is `earlier_group`.
  void set_command(pid_t real_pid, pid_t earlier_group = 0, bool ignores_stop = false);
  void signal_command(int signal) const;

  // For the first group's leader, with its signals blocked. If it has a terminal, this leaves a
  // process that joins the second group, to hear what the terminal sends there.
  void start_scout();
  bool is_scout(pid_t pid) const { return pid != 0 && pid == scout_; }
  // Takes a signal that the caller's group has had. False if there is no second group to repeat it
  // to, or the caller does not lead the first: the command would then have left that anyway.
  bool repeat(int signal, pid_t sender);
  // After a SIGTSTP. True if the command ignores it, and the job is then not suspended either.
  bool runs_on_after_stop();
  // For a parent that is about to take the news of a stop, which the scout cannot see after that.
  void note_stop(pid_t child, int signal);

  bool has_borrowed(int terminal) const;
  // Whether the second group has taken the terminal by itself, as a shell does. If so, it gets that
  // back when the job is next continued in the foreground.
  bool note_if_taken(int terminal);
  // For the first group, as when `less` at the end of the pipeline reads. False unless it was lent.
  bool take_terminal_back() const;
  // Whether the scout will end a stop of the command by this signal, if the job has the terminal.
  bool will_continue_after(int signal) const;
  // For the command's parent: whether it is stopped by any other.
  bool stays_stopped(pid_t child) const;

 private:
  pid_t second_group() const;  // 0 if there is none
  [[noreturn]] void scout(pid_t first_group, int leader);
  bool join_second_group() const;
  void lend(int terminal);

  std::atomic<pid_t> command_ = 0, earlier_group_ = 0, scout_ = 0, borrower_ = 0;
  std::atomic<pid_t> asker_ = 0, taker_ = 0;  // groups: see note_stop() and note_if_taken()
  std::atomic<bool> ignores_stop_ = false;
  std::atomic<bool> is_suspended_ = false;  // from Ctrl-Z until the job is continued
  std::atomic<bool> has_had_stop_ = false;  // the first group's next SIGTSTP is the scout's
};

CommandGroup& command_group();

}  // namespace ahead::run

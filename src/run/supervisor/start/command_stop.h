// Whoever started `ahead run` takes it for the command, and waits for it to stop. So it never stops
// for a signal of its own. The command's real parent, which alone hears from the kernel, tells it
// when the command has stopped, and continues it when the command runs again or has ended.
#pragma once

#include <sys/signalfd.h>
#include <sys/types.h>

#include <atomic>

#include "base/result.h"

namespace ahead::run {

class CommandStop {
 public:
  // For `ahead run`, before any fork, since all who serve the job share this.
  static Status make();

  // For the command's parent. `ahead run` gets a SIGCHLD for a stop.
  void note_stopped(pid_t real_pid, int signal);
  void note_running();          // or ended
  void note_passed_continue();  // see expect_continue()
  // The first two, for a parent that has not taken the kernel's news of its child yet.
  void take_news_of(pid_t command);
  // The command has ended, but its output or its changes are still on their way. A run that waited
  // would still be in one of those calls, so `ahead run` then stops in its place.
  void set_stands_in(bool stands_in) { stands_in_ = stands_in; }

  // The rest is for `ahead run`, with all signals blocked.
  bool stands_in() const { return stands_in_; }
  int signal() const { return signal_; }  // 0 unless the command is stopped
  // It has asked the supervisor to pass on a SIGCONT, and will not stop until that has.
  void expect_continue() { continues_on_their_way_++; }
  // It is about to continue the command, whose next stop may be one that it must not follow.
  void forget() { signal_ = 0; }
  // Stops the caller if the command is stopped. The kernel drops that stop where no shell could end
  // it, and this then returns true at once. The stop signal may be left pending, from the caller.
  bool follow();
  // Whether note_running() has sent this SIGCONT, which is not for the command.
  static bool is_from_parent(const signalfd_siginfo& info);

 private:
  pid_t front_ = 0;
  std::atomic<pid_t> stopped_ = 0;
  std::atomic<int> signal_ = 0, continues_on_their_way_ = 0;
  std::atomic<bool> is_following_ = false, stands_in_ = false;
};

CommandStop& command_stop();

}  // namespace ahead::run

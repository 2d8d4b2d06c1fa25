// Copies the job's own terminal to the screen, and the keys to that terminal, as `script` does.
//
// It is a thread of `ahead shell`, so no rollback touches it. A second thread writes to the screen,
// so that Ctrl-C gets in while the screen takes nothing. It lasts as long as the process.
#pragma once

#include <atomic>
#include <future>

#include "base/fd.h"
#include "run/state/sys.h"
#include "run/supervisor/output/worker.h"
#include "run/supervisor/terminal/screen.h"
#include "run/supervisor/terminal/screen_queue.h"

namespace ahead::run {

class Copier {
 public:
  struct Ends {
    Fd master;      // in packet mode
    Fd slave;       // does not block
    Fd supervisor;  // see messages.h
    Fd notices;     // a pipe for our own messages to the user
  };

  Copier(Screen screen, Ends ends, uint64_t mark_secret);

  // `group` is the one that the command starts in. It is continued whenever we are. `keys`
  // are typed first.
  Status start(pid_t group, std::string keys);
  // See OwnTerminal::follow_command().
  void follow_command();
  // Shows the rest. If the user has asked for the end, or does so
  // meanwhile, it gives up once the screen has taken nothing for a second.
  void finish(bool is_asked_for);

 private:
  void run();
  void await_news();
  void read_keys();
  void write_keys();
  bool read_terminal();
  void empty_terminal();
  bool read_supervisor();
  bool read_notices();
  void hear_signal();
  void show_next();
  void plan_suspension();
  bool is_ready_to_suspend();
  void suspend();
  void continue_command();
  void take_screen_if_ours();
  void hang_up();

  const Screen screen_;
  Ends ends_;
  ScreenQueue queue_;
  pid_t group_ = 0;
  Fd signals_, wake_;
  std::string keys_;  // that the terminal has had no room for
  FromCopier told_;
  bool has_screen_ = true;       // false in the background
  bool is_paused_ = false;       // by Ctrl-S
  bool is_interrupted_ = false;  // by a key whose flush has yet to be read
  bool has_read_all_ = false;
  uint64_t bytes_read_ = 0;  // from the terminal
  Time last_read_ = 0;
  Time suspend_at_ = 0;
  bool has_had_stop_ = false;  // the command's group has had a SIGTSTP since it was last continued
  bool stops_script_ = false;  // which is to stop the user's group, whatever the command does
  bool stands_in_ = false;     // or to stop us, in the place of a command that has ended
  std::atomic<bool> has_news_of_stop_ = false;
  Worker writer_{Worker::Start::later};
  std::atomic<bool> is_writing_ = false, is_finishing_ = false;
  std::atomic<uint64_t> writes_ = 0;
  std::promise<void> finished_;
};

}  // namespace ahead::run

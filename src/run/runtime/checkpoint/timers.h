// A clone has no timers, so a checkpoint notes how they stand, and sets them again if it is
// resumed.
#pragma once

#include <sys/time.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

class SavedTimers {
 public:
  SavedTimers();
  void restore();
  // Whether one that rings once has fallen due since it was read. Its signal may then have been
  // saved as pending too, and would come twice.
  bool may_have_rung() const;

 private:
  Time saved_at_ = 0;
  itimerval intervals_[3] = {};
  itimerspec created_[kMaxTimers];
};

// The kernel queues one signal for each timer at most. A checkpoint would take that signal and put
// back an ordinary one, and real-time signals do not merge, so the timer could then add another.
bool timer_signals_could_pile_up();

long set_interval_timer(int which, const itimerval* setting, itimerval* before);
long sys_timer_create(clockid_t clock, const sigevent* event, int* id);

long sys_timer_delete(int id);

}  // namespace ahead::run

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

 private:
  Time saved_at_ = 0;
  itimerval intervals_[3] = {};
  itimerspec created_[kMaxTimers];
};

// alarm and setitimer.
long sys_set_timer(const SyscallArgs& call);
long sys_timer_create(clockid_t clock, const sigevent* event, int* id);

long sys_timer_delete(int id);

}  // namespace ahead::run

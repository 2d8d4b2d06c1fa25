#include "run/runtime/kernel/settings.h"

#include <sys/prctl.h>
#include <sys/resource.h>

#include "run/state/sys.h"

namespace ahead::run {

void ThreadSettings::save() {
  constexpr int kNiceBias = 20;  // so that the call never returns a negative number
  saved_ = true;
  sys(SYS_prctl, PR_GET_NAME, name_);
  policy_ = static_cast<int>(sys(SYS_sched_getscheduler, 0));
  nice_ = kNiceBias - static_cast<int>(sys(SYS_getpriority, PRIO_PROCESS, 0));
  sys(SYS_sched_getparam, 0, &priority_);
  timer_slack_ = sys(SYS_prctl, PR_GET_TIMERSLACK);
  personality_ = sys(SYS_personality, ~0u);
  processors_ = {};
  sys(SYS_sched_getaffinity, 0, sizeof processors_, &processors_);
}

bool ThreadSettings::restore() const {
  if (!saved_) return false;
  sys(SYS_prctl, PR_SET_NAME, name_);
  sys(SYS_personality, personality_);
  sys(SYS_sched_setscheduler, 0, policy_, &priority_);
  sys(SYS_setpriority, PRIO_PROCESS, 0, nice_);
  sys(SYS_prctl, PR_SET_TIMERSLACK, timer_slack_);
  sys(SYS_sched_setaffinity, 0, sizeof processors_, &processors_);
  return true;
}

bool ThreadSettings::are_within_reach_of(const ThreadSettings& maker) const {
  const bool leaves_idle = maker.policy_ == SCHED_IDLE && policy_ != SCHED_IDLE;
  const bool is_real_time = priority_.sched_priority > 0;
  return nice_ >= maker.nice_ && !leaves_idle &&
         priority_.sched_priority <= maker.priority_.sched_priority &&
         (!is_real_time || policy_ == maker.policy_);
}

}  // namespace ahead::run

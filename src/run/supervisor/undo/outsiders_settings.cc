#include "run/supervisor/undo/outsiders_settings.h"

namespace ahead::run {

void keep_outsiders_settings(const Checkpoint& checkpoint) {
  const LastSettings& last = checkpoint.process->last_settings;
  const OwnSettings& own = checkpoint.process->own_settings;
  const pid_t clone = checkpoint.pid;
  if (clone <= 0 || last.scheduling.size == 0) return;
  for (int which = 0; which < RLIM_NLIMITS; which++) {
    const bool is_runtimes = which == RLIMIT_CORE || which == RLIMIT_NOFILE;  // it sets them itself
    if (!is_runtimes && own.limits[which] < checkpoint.at)
      sys(SYS_prlimit64, clone, which, &last.limits[which], 0);
  }
  if (own.differ_by_thread) return;
  if (own.processors < checkpoint.at)
    sys(SYS_sched_setaffinity, clone, sizeof last.processors, &last.processors);
  if (own.scheduling < checkpoint.at) {
    sys(SYS_sched_setscheduler, clone,
        last.scheduling.policy | (last.scheduling.flags & 1 ? SCHED_RESET_ON_FORK : 0),
        &last.scheduling.priority);
    if (last.scheduling.priority == 0)
      sys(SYS_setpriority, PRIO_PROCESS, clone, last.scheduling.nice);
  }
}

}  // namespace ahead::run

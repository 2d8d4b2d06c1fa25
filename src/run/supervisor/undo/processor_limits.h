// `ulimit -t` across rollbacks. The kernel counts each real process's time by itself: it charges a
// process for a wrong guess that spins, and starts a resumed checkpoint at zero. So the kernel's
// SIGXCPU or SIGKILL is the process's own doing, which a rollback takes back, and the supervisor
// sends those that the kernel is too late for.
#pragma once

#include <map>

#include "run/state/job.h"

namespace ahead::run {

// Of all its threads; 0 if it has gone.
Time processor_time_of(pid_t real_pid);

// Whether the kernel has cause to end this real process with that signal. It may be a zombie.
bool has_earned_by_its_time(pid_t real_pid, int signal);
// Whether the soft limit is where the kernel leaves it after a SIGXCPU: a second further on.
bool has_had_soft_limit_raised(pid_t real_pid, const rlimit& limit);

class ProcessorLimits {
 public:
  // Every half second or so.
  void enforce() REQUIRES_JOB_LOCK;

 private:
  // By real pid: the process's horizon when it was found to be past its limit. Once that has been
  // released, the time was the true run's.
  std::map<pid_t, Position> overdue_;
};

}  // namespace ahead::run

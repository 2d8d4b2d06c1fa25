#include "run/supervisor/undo/processor_limits.h"

#include <sys/resource.h>

#include <csignal>

namespace ahead::run {
namespace {

// The kernel's clocks of a process: CPUCLOCK_PROF, which it compares with RLIMIT_CPU and which
// moves in ticks, and the exact CPUCLOCK_SCHED.
constexpr unsigned kProfilingClock = 0, kSchedulersClock = 2;

Time time_of(pid_t real_pid, unsigned clock = kProfilingClock) {
  return read_clock(static_cast<clockid_t>(~static_cast<unsigned>(real_pid) << 3 | clock));
}

rlimit limit_of(pid_t real_pid) {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  sys(SYS_prlimit64, real_pid, RLIMIT_CPU, 0, &limit);
  return limit;
}

rlim_t whole_seconds(Time time) { return static_cast<rlim_t>(time / kSecond); }

Time time_before_rollback(const Process& process) {
  const rusage& past = process.past_usage.resources;
  return (past.ru_utime.tv_sec + past.ru_stime.tv_sec) * kSecond +
         (past.ru_utime.tv_usec + past.ru_stime.tv_usec) * kMicrosecond;
}

}  // namespace

Time processor_time_of(pid_t real_pid) { return time_of(real_pid, kSchedulersClock); }

bool has_had_soft_limit_raised(pid_t real_pid, const rlimit& limit) {
  return limit.rlim_cur != RLIM_INFINITY && limit.rlim_cur > 1 &&
         whole_seconds(time_of(real_pid)) + 1 >= limit.rlim_cur;
}

bool has_earned_by_its_time(pid_t real_pid, int signal) {
  if (real_pid == 0 || (signal != SIGKILL && signal != SIGXCPU)) return false;
  const rlimit limit = limit_of(real_pid);
  if (limit.rlim_cur == RLIM_INFINITY) return false;
  return signal == SIGKILL ? whole_seconds(time_of(real_pid)) >= limit.rlim_max
                           : whole_seconds(time_of(real_pid)) + 1 >= limit.rlim_cur;
}

void ProcessorLimits::enforce() {
  std::map<pid_t, Position> overdue;
  job().processes.for_each([&](Process& process) REQUIRES_JOB_LOCK {
    const Time before = time_before_rollback(process);
    const pid_t pid = process.real_pid;
    // The kernel's own ticks are no finer.
    if (before < 10 * kMillisecond || pid == 0 || process.is_outside) return;
    rlimit limit = limit_of(pid);
    if (limit.rlim_cur == RLIM_INFINITY) return;
    const rlim_t used = whole_seconds(before + time_of(pid));
    if (used < limit.rlim_cur) return;
    const Position horizon = overdue_.contains(pid) ? overdue_[pid] : Position{process.horizon};
    if (horizon > job().journal.released) {
      overdue[pid] = horizon;
      return job().journal.ask_to_close_batch(Journal::Urgency::urgent);
    }
    if (used >= limit.rlim_max) return process.send(SIGKILL);
    limit.rlim_cur++;
    sys(SYS_prlimit64, pid, RLIMIT_CPU, &limit, 0);
    process.send(SIGXCPU);
  });
  overdue_ = std::move(overdue);
}

}  // namespace ahead::run

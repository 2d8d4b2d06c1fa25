#include "run/runtime/kernel/late_timers.h"

#include <sys/time.h>

namespace ahead::run {
namespace {

// A forked child has its parent's memory, and none of its timers.
bool is_waiting(const LateTimer& timer) { return timer.after != 0 && timer.owner == process().pid; }

timeval to_timeval(timespec span) { return {span.tv_sec, span.tv_nsec / kMicrosecond}; }

}  // namespace

LateTimer* find_late_timer(int id) {
  for (LateTimer& timer : program().late_timers) {
    if (is_waiting(timer) && timer.id == id) return &timer;
  }
  return nullptr;
}

bool has_room_for_late_timer() {
  return !program().borrows_memory && !std::ranges::all_of(program().late_timers, is_waiting);
}

void start_timer_later(int id, const itimerspec& setting) {
  const JobLock lock;
  Remark& remark = job().journal.append<Remark>(&process());
  remark.calls_attention = true;
  job().journal.ask_to_close_batch(Journal::Urgency::due);
  *std::ranges::find_if_not(program().late_timers, is_waiting) = {remark.at, process().pid, id,
                                                                  setting};
}

void start_due_timers() {
  for (LateTimer& timer : program().late_timers) {
    if (!is_waiting(timer)) continue;
    // The supervisor calls our attention just before it moves that position, under the same lock.
    if (const JobLock lock; timer.after > job().journal.released) continue;
    timer.after = 0;
    const itimerval alarm{to_timeval(timer.setting.it_interval),
                          to_timeval(timer.setting.it_value)};
    timer.id == LateTimer::kAlarm ? sys(SYS_setitimer, ITIMER_REAL, &alarm, 0)
                                  : sys(SYS_timer_settime, timer.id, 0, &timer.setting, 0);
  }
}

long await_late_timers() {
  for (const LateTimer& timer : program().late_timers) {
    if (is_waiting(timer))
      AHEAD_PASS(wait_until_committed("a question that has not been shown", timer.after));
  }
  return start_due_timers(), 0;
}

}  // namespace ahead::run

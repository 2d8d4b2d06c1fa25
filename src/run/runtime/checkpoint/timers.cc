#include "run/runtime/checkpoint/timers.h"

#include "run/runtime/checkpoint/usage.h"
#include "run/runtime/kernel/late_timers.h"
#include "run/runtime/kernel/pointers.h"

namespace ahead::run {
namespace {

long create(const Timer& timer, int& id) {
  sigevent event{.sigev_value = timer.value,
                 .sigev_signo = timer.signal,
                 .sigev_notify = timer.signal ? SIGEV_SIGNAL : SIGEV_NONE};
  if (timer.thread) {
    const Thread* named = find_thread(timer.thread);
    event.sigev_notify = named ? SIGEV_THREAD_ID : SIGEV_NONE;
    event._sigev_un._tid = named ? named->real_tid : 0;
  }
  return sys(SYS_timer_create, timer.clock, &event, &id);
}

// One of processor time could not be made again as it was.
bool can_be_saved(clockid_t clock) {
  return (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) &&
         program().timer_count < kMaxTimers;
}

// What is left of a timer that had `left` to go. One that is overdue rings at once.
timespec still_left(timespec left, Time elapsed) {
  if (left.tv_sec == 0 && left.tv_nsec == 0) return left;  // it is stopped
  left = shortened(left, elapsed);
  return left.tv_sec == 0 && left.tv_nsec < kMicrosecond ? to_span(kMicrosecond) : left;
}

}  // namespace

SavedTimers::SavedTimers() {
  if (program().has_interval_timers || program().timer_count > 0) saved_at_ = read_clock();
  for (int which = 0; which < 3 && program().has_interval_timers; which++)
    sys(SYS_getitimer, which, &intervals_[which]);
  for (size_t id = 0; id < program().timer_count; id++) sys(SYS_timer_gettime, id, &created_[id]);
}

// For the program, the call in which it took the checkpoint has lasted until now.
void SavedTimers::restore() {
  const Time elapsed = read_clock() - saved_at_;
  for (int which = 0; which < 3 && program().has_interval_timers; which++) {
    itimerval& timer = intervals_[which];
    // One that has just rung shows as stopped until its signal is taken.
    if (!timerisset(&timer.it_value)) timer.it_value = timer.it_interval;
    if (which == ITIMER_REAL) {
      const timespec left =
          still_left({timer.it_value.tv_sec, timer.it_value.tv_usec * kMicrosecond}, elapsed);
      timer.it_value = {left.tv_sec, left.tv_nsec / kMicrosecond};
    }
    sys(SYS_setitimer, which, &timer, 0);
  }
  // The kernel numbers them from zero.
  for (int id; const Timer& timer : std::span(program().timers, program().timer_count)) {
    if (create(timer, id) < 0 || &timer != &program().timers[id])
      die("cannot set a timer again after a rollback");
    if (timer.deleted) {
      sys(SYS_timer_delete, id);
    } else {
      created_[id].it_value = still_left(created_[id].it_value, elapsed);
      sys(SYS_timer_settime, id, 0, &created_[id], 0);
    }
  }
  start_due_timers();
}

bool SavedTimers::may_have_rung() const {
  if (saved_at_ == 0) return false;
  const auto is_set = [](const timespec& span) { return span.tv_sec != 0 || span.tv_nsec != 0; };
  for (int which = 0; which < 3; which++) {
    itimerval now{};
    if (timerisset(&intervals_[which].it_value) && !timerisset(&intervals_[which].it_interval) &&
        sys(SYS_getitimer, which, &now) == 0 && !timerisset(&now.it_value))
      return true;
  }
  for (size_t id = 0; id < program().timer_count; id++) {
    itimerspec now{};
    if (sys(SYS_timer_gettime, id, &now) == 0 && is_set(created_[id].it_value) &&
        !is_set(now.it_value))
      return true;
  }
  return false;
}

bool timer_signals_could_pile_up() {
  for (size_t id = 0; id < program().timer_count; id++) {
    const Timer& timer = program().timers[id];
    // The first is libc's own, for SIGEV_THREAD, and a thread takes it as soon as it comes.
    if (timer.deleted || timer.signal <= kFirstRealTimeSignal) continue;
    itimerspec now{};
    uint64_t pending = 0;
    sys(SYS_timer_gettime, id, &now);
    sys(SYS_rt_sigpending, &pending, sizeof pending);
    if (now.it_interval.tv_sec || now.it_interval.tv_nsec || pending & bit_of(timer.signal))
      return true;
  }
  return false;
}

long set_interval_timer(int which, const itimerval* setting, itimerval* before) {
  program().has_interval_timers = true;
  process().raised |= kTimerSignals;
  return sys(SYS_setitimer, which, setting, before);
}

long sys_timer_create(clockid_t clock, const sigevent* given, int* id) {
  if ((given && !readable(given)) || !writable(id)) return -EFAULT;
  Program& mine = program();
  sigevent event = given ? *given
                         : sigevent{.sigev_value = {static_cast<int>(mine.timer_count)},
                                    .sigev_signo = SIGALRM,
                                    .sigev_notify = SIGEV_SIGNAL};
  // libc makes one of these for SIGEV_THREAD, which is how vim times its searches.
  const pid_t thread = event.sigev_notify & SIGEV_THREAD_ID ? event._sigev_un._tid : 0;
  if (thread) {
    if (const Thread* named = find_thread(thread)) event._sigev_un._tid = named->real_tid;
  }
  const bool saved = can_be_saved(clock);

  AHEAD_PASS(sys(SYS_timer_create, real_clock(clock), given ? &event : nullptr, id));
  const int signal = event.sigev_notify == SIGEV_NONE ? 0 : event.sigev_signo;
  if (signal) process().raised |= bit_of(signal);
  // A number is skipped after a failure, and numbers go on through execve.
  if (!saved || static_cast<size_t>(*id) != mine.timer_count)
    mine.unclonable = CloneObstacle::timer;
  if (mine.unclonable == CloneObstacle::none)
    mine.timers[mine.timer_count++] = {clock, signal, event.sigev_value, thread};
  return 0;
}

long sys_timer_delete(int id) {
  AHEAD_PASS(sys(SYS_timer_delete, id));
  if (LateTimer* late = find_late_timer(id)) late->after = 0;
  if (static_cast<size_t>(id) < program().timer_count) program().timers[id].deleted = true;
  return 0;
}

}  // namespace ahead::run

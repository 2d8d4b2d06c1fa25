#include "run/runtime/syscalls/timer_settings.h"

#include "run/runtime/checkpoint/timers.h"
#include "run/runtime/kernel/late_timers.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/vfs/streams.h"

namespace ahead::run {
namespace {

bool is_valid(timespec span) {
  return span.tv_sec >= 0 && span.tv_nsec >= 0 && span.tv_nsec < kSecond;
}

// Out of range if it was.
timespec to_timespec(timeval span) {
  return {span.tv_sec, std::clamp<long>(span.tv_usec, -1, kSecond) * kMicrosecond};
}

itimerval to_itimerval(const itimerspec& setting) {
  return {{setting.it_interval.tv_sec, setting.it_interval.tv_nsec / kMicrosecond},
          {setting.it_value.tv_sec, setting.it_value.tv_nsec / kMicrosecond}};
}

// `set(setting, before)` is the kernel's call.
long change(int id, int flags, const itimerspec& setting, itimerspec& before, auto set) {
  if (!is_valid(setting.it_value) || !is_valid(setting.it_interval)) return -EINVAL;
  const bool starts = setting.it_value.tv_sec != 0 || setting.it_value.tv_nsec != 0;
  const bool follows_question = starts && may_time_question();
  const bool starts_late = follows_question && flags == 0 && has_room_for_late_timer();
  if (follows_question && !starts_late) AHEAD_PASS(await_shown_output());
  AHEAD_PASS(set(starts_late ? itimerspec{} : setting, before));
  if (LateTimer* replaced = find_late_timer(id)) before = replaced->setting, replaced->after = 0;
  if (starts_late) start_timer_later(id, setting);
  return 0;
}

long change_alarm(const itimerval& wanted, itimerval& before) {
  itimerspec old;
  AHEAD_PASS(
      change(LateTimer::kAlarm, 0, {to_timespec(wanted.it_interval), to_timespec(wanted.it_value)},
             old, [](const itimerspec& setting, itimerspec& was) {
               const itimerval given = to_itimerval(setting);
               itimerval got{};
               const long result = set_interval_timer(ITIMER_REAL, &given, &got);
               return was = {to_timespec(got.it_interval), to_timespec(got.it_value)}, result;
             }));
  return before = to_itimerval(old), 0;
}

}  // namespace

long sys_alarm(unsigned seconds) {
  itimerval before;
  AHEAD_PASS(change_alarm({.it_value = {seconds, 0}}, before));
  // As Linux rounds it: one that is pending never gives 0.
  const timeval left = before.it_value;
  return left.tv_sec + ((left.tv_sec == 0 && left.tv_usec > 0) || left.tv_usec >= 500'000);
}

long sys_setitimer(int which, const itimerval* setting, itimerval* before) {
  if (which != ITIMER_REAL) return set_interval_timer(which, setting, before);
  itimerval wanted{}, old;
  if (setting) AHEAD_PASS(take_bytes(&wanted, setting, sizeof wanted));
  return change_alarm(wanted, old) ?: give_if_wanted(before, old);
}

long sys_getitimer(int which, itimerval* setting) {
  const LateTimer* late = which == ITIMER_REAL ? find_late_timer(LateTimer::kAlarm) : nullptr;
  return late ? give(setting, to_itimerval(late->setting)) : sys(SYS_getitimer, which, setting);
}

long sys_timer_settime(int id, int flags, const itimerspec* setting, itimerspec* before) {
  if (!setting || id < 0) return -EINVAL;
  itimerspec wanted, old;
  AHEAD_PASS(take_bytes(&wanted, setting, sizeof wanted));
  AHEAD_PASS(change(id, flags, wanted, old, [&](const itimerspec& given, itimerspec& was) {
    return sys(SYS_timer_settime, id, flags, &given, &was);
  }));
  return give_if_wanted(before, old);
}

long sys_timer_gettime(int id, itimerspec* setting) {
  const LateTimer* late = id >= 0 ? find_late_timer(id) : nullptr;
  return late ? give(setting, late->setting) : sys(SYS_timer_gettime, id, setting);
}

}  // namespace ahead::run

// The calls that set or read a timer of real time, which may start late: see kernel/late_timers.h.
#pragma once

#include <sys/time.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_alarm(unsigned seconds);
long sys_setitimer(int which, const itimerval* setting, itimerval* before);
long sys_getitimer(int which, itimerval* setting);
long sys_timer_settime(int id, int flags, const itimerspec* setting, itimerspec* before);
long sys_timer_gettime(int id, itimerspec* setting);

}  // namespace ahead::run

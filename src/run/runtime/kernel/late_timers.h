// Timers that start only once the output before them has been shown.
//
// A timer may be the time limit for an answer, and must then not run before its question has left
// the job. But git sets one for each line of progress, and Ruby whenever a thread starts. So the
// call does not wait. The kernel's timer is stopped, the setting is kept here, and the supervisor
// calls the process's attention when it has released that output. For the program, no time has
// passed on the timer meanwhile.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Null unless it has yet to start. `id` is a POSIX timer's, or LateTimer::kAlarm.
LateTimer* find_late_timer(int id);

bool has_room_for_late_timer();
// The kernel's timer must have been stopped.
void start_timer_later(int id, const itimerspec& setting);
// Starts those whose output has been released.
void start_due_timers();
// Before execve, which forgets them.
long await_late_timers();

}  // namespace ahead::run

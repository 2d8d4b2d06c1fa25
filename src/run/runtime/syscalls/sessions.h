// Sessions that the job makes, as `script`, expect and tmux do.
//
// The kernel hangs up a terminal when the leader of its session dies, and a rollback kills
// processes. So as soon as a leader has its terminal, the program moves on to a clone, and the real
// leader stays behind as its relay (run/state/relay.h). It then does nothing but keep the session,
// and is killed when the program has ended. The program itself can be rolled back like any other.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// For a step that the kernel cannot undo, and that concerns only this process. If it has guessed
// nothing since its birth, any rollback that reaches the step ends the process, and it need not
// wait.
long wait_unless_newborn(const char* reason);

long sys_setsid();
// TIOCSCTTY.
long acquire_terminal(int fd, long steals);
// Has the kernel do what it does when a session's leader ends, if a relay has taken that part.
// It follows wait_until_committed().
void end_kept_session();
// Before a leader ends. What it leaves in the foreground must get SIGHUP before anybody hears of
// that.
void hang_up_foreground();

}  // namespace ahead::run

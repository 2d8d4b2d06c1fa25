// The target's side of run/state/sent_signals.h.
//
// A process looks at its list when the runtime's own signal interrupts the program, as each call
// begins, and before it sleeps. A signal that it raises then is pending before the sleep starts, so
// the call is interrupted, or not, just as the kernel would have it.
#pragma once

#include <csignal>

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// It may take a checkpoint, or end the process. After a rollback to that checkpoint it returns a
// second time, like a sleep that another thread's checkpoint has been through.
void attend_now();
inline void attend() {
  if (process().needs_attention) attend_now();
}

// Comes before the process raises a signal upon itself. One that stays pending would swallow an
// outsider's of the same number, and a rollback would take back both. So it waits for its guesses
// if the calling thread blocks that signal.
long wait_before_raising(int signal);

// For a signal that the process has raised. Puts the sender back, if it came of a SentSignal.
void name_true_sender(siginfo_t& info);

}  // namespace ahead::run

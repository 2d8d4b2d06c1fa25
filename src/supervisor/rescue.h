#pragma once

#include "job/process.h"

namespace ahead {

// Before a process is killed to be rolled back: the signals from outside that it still blocks go to
// Process::queued. Returns those to be sent plainly instead, with SIGSTOP if it is stopped now,
// since the reaper's news of that may be behind. Needs the job's lock.
uint64_t rescue_signals(Process& process);
// Those that wait for a real process as a whole.
uint64_t pending_signals(pid_t pid);

}  // namespace ahead

// Signals from outside are input, which a process must get exactly once however it is rolled back.
// Each gets a serial number when the kernel first hands it over, and is logged in the job's memory,
// which a rollback leaves alone. Which have been taken is in the process's own, which goes back.
// The number rides in si_errno while the signal is put back or delivered again.
//
// A signal keeps its slot until it has been taken for good, however long a thread has it in hand.
// So a copy whose serial is no longer in its slot has been taken. If no slot is free, the signal
// waits in the kernel until the process has no open guess, and is not logged.
#pragma once

#include "run/state/signals.h"

namespace ahead::run {

// To the calling thread, or to its process.
void queue_signal(const siginfo_t& info, bool for_thread);
// Whether the kernel would drop this one, because it has one like it already.
bool merges_with_pending(int signal);

// kill() of a process group reaches the group's clones too, and a resumed clone drops one signal of
// its own for each that the rollback delivers again. If it has no copy of that one, because it was
// forked later, it would drop another. Real-time signals are counted, and nothing says whether one
// was for a group. So a process that has had one by kill() takes no more checkpoints, and waits.
void stop_cloning_if_sent_by_kill(const siginfo_t& info);

// Needs no lock. False if there is no slot for it. It then stays Thread::in_hand.
bool try_to_log_signal(siginfo_t& info, LoggedSignal::Met met);
// For what sigtimedwait may have left in Thread::awaited. If there is no slot, it goes back to the
// kernel, and its number there becomes 0.
void log_awaited_signal();
// Waits until no rollback can go back to before they were taken.
void free_taken_slots();
// False if it has been taken already.
bool take_logged_signal(siginfo_t& info);
// The same for one that the program never hears of. It needs no lock, and does not wait.
void drop_logged_signal(const siginfo_t& info);
// The program has begun to ignore it, which discards those that it has not taken.
void discard_logged_signals(int signal);

// Before exit, which may be undone.
void keep_pending_signals();

// In a checkpoint that has been resumed: what was logged and has not been taken is to be delivered
// again.
void plan_redelivery();
// After that, once it has its threads again.
void start_redelivery();
// Delivers those that the program is ready for again: it has a handler for them, or blocks them if
// it waited for them before, or they are `awaited` now.
void redeliver_signals(uint64_t awaited);
// Once all have their handlers, the supervisor sends them soon: the program may make no more calls.
void hasten_redelivery();
// Before input is taken, which may have been sent after them, and before exit. kRestart if there
// were any. The supervisor sends those that a program leaves waiting for long without doing either.
long redeliver_all_signals();

}  // namespace ahead::run

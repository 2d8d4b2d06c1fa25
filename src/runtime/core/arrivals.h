// Signals from outside are input, which a process must get exactly once however it is rolled back.
// Each gets a serial number when the kernel first hands it over, and is logged in the job's memory,
// which a rollback leaves alone. Which have been taken is in the process's own, which goes back.
// The number rides in si_errno while the signal is put back or delivered again.
#pragma once

#include <csignal>
#include <cstdint>

namespace ahead {

// To the calling thread, or to its process.
void queue_signal(const siginfo_t& info, bool for_thread);

// Needs no lock. `expected`: the program has a handler for it, or waits for it.
void log_arrival(siginfo_t& info, bool expected);
// False if it has been taken already.
bool take_arrival(siginfo_t& info);

// In a checkpoint that has been resumed: what was logged and has not been taken is owed.
void recall_arrivals();
// After that, once it has its threads again.
void deliver_arrivals();
// A rollback may go back to before a handler was set. So a signal that was expected is delivered
// again only once it has a handler again, or is `awaited`.
void repay_arrivals(uint64_t awaited);

}  // namespace ahead

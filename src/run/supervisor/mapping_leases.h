// The supervisor's part in mappings that only seem shared (run/runtime/mm/mappings.h). A process
// keeps those in step at each of its calls. One that makes no call is sent a reminder: a signal on
// which its runtime does the same.
#pragma once

#include "run/state/sys.h"

namespace ahead::run {

// How soon an outsider who waits for a leased file is noticed.
inline constexpr Time kLeaseWatch = 20 * kMillisecond;

// Reminds the holders of the leases that somebody wants, and acts for those that are stopped.
void break_wanted_leases();
// Every so often: reminds each process that has neither made a call nor slept since the last time,
// so that its stores reach the file and the file's changes reach its copies.
void remind_busy_processes();

}  // namespace ahead::run

// Reads that need no guess, because the client holds a read lease on them
// (docs/internals/leases.md). Such a read is simply true now, so it needs no checkpoint, and holds
// no output back.
//
// That is right only if all that the process has done or learned before has happened by now, too:
//
//  - Two jobs may each raise a flag and then look for the other's. Under leases both would miss it.
//    So after a change or an outside effect that is not yet confirmed, reads are guessed.
//  - A name that was guessed absent may be a lock that exists now, and is gone again when the guess
//    is checked. What the lock protects must not be read in between. Versions only rise, so other
//    guesses were true all along, and so was one that a lease covered as it was made. That lets a
//    process go back to leases a round trip after its last such name.
//
// A call that may change something guesses its whole path, so that both are checked in one step.
#pragma once

#include "run/runtime/kernel/program.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Lets the thread use leases while it lasts, if the call only reads.
class LeasedReads {
 public:
  explicit LeasedReads(const SyscallArgs& call);
  explicit LeasedReads(bool is_only_read);  // for a page fault
  LeasedReads(const LeasedReads&) = delete;
  ~LeasedReads() { thread().leases.are_allowed = false; }
};

// If this is true, the fact has been read. Needs no lock.
bool read_under_lease(const Guess& guess);

// For a guess that is about to be made: whether it must be confirmed before leases are used again,
// and is not yet known to. Needs no lock.
bool casts_doubt(const Guess& guess);

// Not 0 if the thread may use leases. While it stays the same, so does all that they have said.
uint64_t lease_generation();

}  // namespace ahead::run

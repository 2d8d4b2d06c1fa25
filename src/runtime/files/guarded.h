// Memory that really is shared, such as the semaphores of a pool of workers, is mostly stored to
// between spells of work on files. So it is made read-only for a checkpoint, and the first store
// waits until the process has no open guess. Reading it is harmless: after a rollback the process
// has merely been slow. This is for the mappings of files/borrowed.h that are not on loan.
#pragma once

#include "runtime/core/turn.h"

namespace ahead {

// Does nothing unless that leaves the process with no writable shared memory.
void guard_shared_memory();
// Waits, and makes it writable. Also before faults are blocked, since one would then be fatal.
long unguard();
inline void unguard_anyhow() {
  if (program().is_guarded) completely(unguard);
}
// True, once the store can be made, if that is what the signal is about.
bool permit_store(int signal, const siginfo_t& info);

// While a call may have the runtime or the kernel store there, it is not guarded.
class StoringCall {
 public:
  explicit StoringCall(const Words& call) {
    if (program().borrowed_count > 0) begin(call);
  }
  StoringCall(const StoringCall&) = delete;
  ~StoringCall() {
    if (stores_) program().storing_calls--;
  }

 private:
  void begin(const Words& call);

  bool stores_ = false;
};

}  // namespace ahead

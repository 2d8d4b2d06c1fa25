// The semaphores of a pool of workers really are shared, but are stored to only between spells of
// work on files. So they are made read-only for a checkpoint, and the first store waits until the
// process has no open guess. Reading is harmless: after a rollback the process has merely been
// slow.
//
// This is only for mappings of a file that are just the size of a semaphore. A larger one may hold
// a stack, or a mutex that the kernel stores to, and neither can wait at a fault.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Does nothing unless that leaves the process with no writable shared memory.
void guard_shared_memory();
// Waits, and makes it writable. Also before faults are blocked, since one would then be fatal.
long unguard();
inline void unguard_anyhow() {
  if (program().is_guarded) retry_on_restart(unguard);
}
// True, once the store can be made, if that is what the signal is about.
bool permit_store(int signal, const siginfo_t& info);

// While a call may have the runtime or the kernel store there, it is not guarded.
class StoringCall {
 public:
  explicit StoringCall(const SyscallArgs& call) {
    if (program().borrowed_count > 0) begin(call);
  }
  StoringCall(const StoringCall&) = delete;
  ~StoringCall() {
    if (stores_) program().storing_calls--;
  }

 private:
  void begin(const SyscallArgs& call);

  bool stores_ = false;
};

}  // namespace ahead::run

// Linked into the runtime: stalls a process before some of its system calls.
#include "run/runtime/kernel/stall.h"
#include "run/runtime/syscalls/table.h"
#include "stalls.h"

namespace ahead::run {
namespace {

// Each process has a budget of its own, so a build's thousands are left alone.
void maybe_stall() {
  static constinit shake::Stalls stalls;
  if (job().statistics.checkpoints > 60) return;
  stalls.maybe_stall(actor().speculative() ? 4 : 150, [] { sys(SYS_sched_yield); });
}

}  // namespace

// NOLINTBEGIN: the linker chooses these names
extern "C" Frame* __real_handle_trap(Frame* frame);
extern "C" long __real_handle_fast_call(const SyscallArgs* call);

extern "C" [[gnu::used]] Frame* __wrap_handle_trap(Frame* frame) {
  maybe_stall();
  return __real_handle_trap(frame);
}

extern "C" [[gnu::used]] long __wrap_handle_fast_call(const SyscallArgs* call) {
  maybe_stall();
  return __real_handle_fast_call(call);
}
// NOLINTEND

}  // namespace ahead::run

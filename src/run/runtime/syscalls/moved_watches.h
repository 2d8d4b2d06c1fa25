// See run/state/watch_numbers.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Makes any call. Only those on inotify descriptors are changed, and only after a restart.
long call_with_moved_watches(const SyscallArgs& call, long (*make_call)(const SyscallArgs&));

// It must come before wait_until_committed(), after which a wait holds up the process's other
// threads. The move may be waiting for a call of theirs.
long await_moves_of_watches();

// For a call that adds or removes a watch. The process must have no unconfirmed guess, since a
// rollback would leave the call counted. kRestart if a move has begun.
long call_between_moves(auto make_call) {
  job().mounts.calls_on_watches++;
  const long result = job().mounts.moves_of_watches > 0 ? kRestart : make_call();
  return job().mounts.calls_on_watches--, result;
}

}  // namespace ahead::run

// Why a process has gone without a checkpoint, and so has waited for each guess. `--explain` tells
// it (supervisor/remedies.cc). journal/beyond-checkpoints.md says why each stays.
#pragma once

#include <cstdint>

namespace ahead::run {

enum class CloneObstacle : uint8_t {
  none,
  system_v_memory,
  asynchronous_io,
  not_dumpable,
  inheriting_mutex,
  timer,
  locked_memory,
  semaphore_to_undo,
  message_notice,
  signal_owner,
  real_time_signal,
  lock_in_kernel,
  vfork_child,
  thread_in_outside_call,
  contended_call,
  controlling_terminal,
  scarce_pids,
  many_rollbacks,
  mapped_share_file,
  pinned_memory,
  over_the_cap,  // these two come with the process's size
  fork_is_dearer,
  fork_failed,
};

}  // namespace ahead::run

// A shell's child looks at a file or two before it calls execve, and for that it must first fork a
// checkpoint. Its parent has the same memory and nothing to do. So once a child has needed one, the
// parent forks twice for the next few, and the second clone is the child's first checkpoint.
#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// A child may ask for checkpoints just after its parent has decided not to measure its memory.
inline constexpr uint64_t kUnmeasured = UINT64_MAX;

// Null if the child is to get none.
Checkpoint* reserve_child_checkpoint(Process& child, uint64_t bytes) REQUIRES_JOB_LOCK;
// By the parent, straight after the fork. True in the clone, if a rollback makes it the child.
bool fork_child_checkpoint(Checkpoint& checkpoint);
// By the child: true if it may guess after a moment's wait.
bool await_checkpoint_from_parent();

}  // namespace ahead::run

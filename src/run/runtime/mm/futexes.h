// Futexes in a region. The kernel's queue would not do: it cannot read a word that is protected,
// and no rollback could take a wake-up back or give it a second time. So the job keeps its own, and
// journals each wait, wake-up and return.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// A futex call whose word may lie in shared memory. `by_kernel` makes those that are not ours.
long futex_in_shared_memory(const SyscallArgs& call, long (*by_kernel)(const SyscallArgs&));

}  // namespace ahead::run

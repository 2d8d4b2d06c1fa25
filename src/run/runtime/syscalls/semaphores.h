// System V semaphores are the kernel's, so each call on one waits for the process's guesses.
//
// With SEM_UNDO the kernel also keeps an adjustment for the process, which it applies when the real
// process ends. No call reads that back, and anybody's semctl can clear it, so steps that add up to
// zero may still leave one. A process that has made such a step therefore keeps its real process:
// it takes no more checkpoints, and its parent hears of its exit only from the kernel.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Also for semtimedop.
long sys_semop(const SyscallArgs& call);

}  // namespace ahead::run

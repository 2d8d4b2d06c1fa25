// System V semaphores are the kernel's, so each call on one waits for the process's guesses.
//
// With SEM_UNDO the kernel also keeps a sum for the process, which it takes back when the real
// process ends, as it would at a rollback. So a process goes without checkpoints while any such sum
// is not zero: for fakeroot, from taking its lock to giving it back.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Also for semtimedop.
long sys_semop(const SyscallArgs& call);

}  // namespace ahead::run

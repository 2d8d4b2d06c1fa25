// Lets a process run ahead although it really shares writable memory. Most such memory is stored to
// only now and then: the semaphores of a pool of Python workers between tasks, or a JVM's counters
// in /tmp. So it is made read-only while the process is not committed, and the first store waits in
// the fault's handler. Loads need no care: after a rollback the process has merely been slow.
//
// The danger is a store that cannot wait at a fault, and each kind is ruled out:
//  - The kernel or the runtime stores for a call. A call that may do so lifts the protection first,
//    and the filter traps even the harmless ones if they point into the arena.
//  - The kernel stores later: a thread's id as it ends, or a robust mutex as its holder dies.
//    Memory that could be used so is never protected.
//  - SIGSEGV is blocked or ignored, which would make the fault fatal.
//
// Where this cannot be done, the process has no checkpoint and waits at each guess.
#pragma once

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/mm/table.h"

namespace ahead::run {

// True if no store of this process can be seen by others until allow_stores().
bool protect_from_stores();
// Waits until the process is committed, and lifts the protection.
long allow_stores();

// True if the call may store to shared memory, which is then writable.
bool prepare_for_stores_by(const SyscallArgs& call);

}  // namespace ahead::run

// A mutex holds its owner's id. A thread keeps that through a rollback, but the kernel then knows
// it by another, and so would take it for no owner of a robust or priority-inheriting mutex.
#pragma once

#include <linux/futex.h>
#include <sys/mman.h>

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// These are trapped. A process whose threads wait for each other's priority-inheriting mutexes
// takes no more checkpoints, so that its ids stay true and the kernel can keep them. If it has been
// rolled back before, or the holder is another process, they are made of plain waits.
// FUTEX_WAKE_OP stores, perhaps to memory that is write-protected: see mm/access.h.
inline constexpr int kTrappedFutexOperations[] = {
    FUTEX_LOCK_PI,         FUTEX_LOCK_PI2,       FUTEX_TRYLOCK_PI, FUTEX_UNLOCK_PI,
    FUTEX_WAIT_REQUEUE_PI, FUTEX_CMP_REQUEUE_PI, FUTEX_WAKE_OP};
long sys_futex(const SyscallArgs& call);

// Writes the kernel's id into the robust mutexes that this thread holds, as it is about to end.
void release_own_robust_mutexes();
// Takes that back, after an execve that has failed.
void keep_all_robust_mutexes();

// SIGKILL leaves no time for that. So a process that has been rolled back and may share memory, as
// a writer of an LMDB database does, gets a watcher: a process in the same address space that waits
// for its death, and then tells those who wait for its robust mutexes.
void start_mutex_watcher();
inline void tend_mutex_watcher(const SyscallArgs& call) {
  auto& watcher = program().mutex_watcher;
  const bool maps_shared =
      call.number == SYS_mmap && call.arguments[3] & MAP_SHARED && call.arguments[2] & PROT_WRITE;
  watcher.is_wanted |= maps_shared || call.number == SYS_shmat;
  if (watcher.is_wanted && watcher.watched != program().real_pid) start_mutex_watcher();
}

}  // namespace ahead::run

// A mutex holds its owner's id. A thread keeps that through a rollback, but the kernel then knows
// it by another, and so would take it for no owner of a robust or priority-inheriting mutex.
#pragma once

#include <linux/futex.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// These are trapped. Those of priority inheritance are made of plain waits, and inherit nothing.
// FUTEX_WAKE_OP stores, perhaps to memory that is write-protected: see mm/write_protection.h.
inline constexpr int kTrappedFutexOperations[] = {
    FUTEX_LOCK_PI,         FUTEX_LOCK_PI2,       FUTEX_TRYLOCK_PI, FUTEX_UNLOCK_PI,
    FUTEX_WAIT_REQUEUE_PI, FUTEX_CMP_REQUEUE_PI, FUTEX_WAKE_OP};
long sys_futex(const SyscallArgs& call);

// Each writes the kernel's id into the robust mutexes that are held by those about to end: this
// thread, or all.
void release_own_robust_mutexes();
void release_all_robust_mutexes();

}  // namespace ahead::run

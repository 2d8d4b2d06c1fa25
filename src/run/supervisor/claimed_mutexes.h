// Does for a killed process what the kernel could not: marks the robust mutexes that it held in the
// job's own pages of mapped files (run/runtime/mm/claimed_mutexes.h), and wakes whoever waits for
// them. Those files move to the mount for that, where waiters outside the job can be woken too.
#pragma once

#include "run/state/job.h"

namespace ahead::run {

// Before its exit. It counts among LostStores::killed_mappers until that is done.
void release_claimed_mutexes_of(Process& killed) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

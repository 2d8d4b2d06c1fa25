// The supervisor's part in keeping the job's stores to mappings: when their process is killed, and
// when they move to a new daemon's mount, which run/runtime/mm/dead_mount.h explains.
#pragma once

#include "run/state/job.h"

namespace ahead::run {

// Reaches those that compute or sleep, and make no call.
void remind_mappers() REQUIRES_JOB_LOCK;
// Whether no process may have stores on a dead mount any more. One that is stopped is continued
// until it has moved, which its parent is not told.
bool have_mappers_moved() REQUIRES_JOB_LOCK;
// Before the exit of a process that has not saved its stores itself. The kernel has passed them to
// the mount, but in an outage the process goes before they are saved, and the daemon may have died
// unnoticed. It counts among LostStores::killed_mappers until that is known.
void follow_stores_of(const Process& killed) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

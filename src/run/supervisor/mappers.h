// The supervisor's part in moving the job's mappings to a new daemon's mount, which
// run/runtime/mm/dead_mount.h explains.
#pragma once

#include "run/state/job.h"

namespace ahead::run {

// Reaches those that compute or sleep, and make no call.
void remind_mappers() REQUIRES_JOB_LOCK;
// Whether no process may have stores on a dead mount any more. One that is stopped is continued
// until it has moved, which its parent is not told.
bool have_mappers_moved() REQUIRES_JOB_LOCK;

}  // namespace ahead::run

// The supervisor's part in moving the job's mappings to a new daemon's mount, which
// run/runtime/mm/dead_mount.h explains.
#pragma once

#include "run/state/job.h"

namespace ahead::run {

// Reaches those that compute or sleep, and make no call.
void remind_mappers() REQUIRES_JOB_LOCK;
// Whether no process may have stores on a dead mount any more. A shell does not wait for a command
// that is stopped, and kills it.
bool have_mappers_moved(bool is_shell) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

// The supervisor's part in the fate of what the job has on the kernel's mount: when a mapper is
// killed, and when the mount ends. run/runtime/mm/dead_mount.h explains the second.
#pragma once

#include "run/state/job.h"

namespace ahead::run {

// As soon as it is known that the daemon has gone. Whoever can store to a mapping on its mount, or
// has a socket bound there, cannot go on. That ends the job, but in `ahead shell` only those
// processes, unless the shell is one. It reminds the other mappers, who may be making no calls.
void note_end_of_mount(bool has_saved_all);
// Before the exit of a process that has not saved its stores itself. The kernel has passed them to
// the mount, but in an outage the process goes before they are saved, and the daemon may have died
// unnoticed. It counts among LostStores::killed_mappers until that is known. This also tells
// the user of a process that has killed itself for what the daemon has left in doubt.
void follow_stores_of(const Process& killed) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

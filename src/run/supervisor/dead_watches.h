// See run/state/watch_numbers.h.
#pragma once

#include "run/supervisor/start/client.h"

namespace ahead::run {

// The job is about to go over to another daemon.
void note_new_mount_for_watches(const JobClient& former, const JobClient& now);

// Moves the job's watches from dead mounts to the new one, in the background. One whose file has
// gone ends with IN_IGNORED, as after an unmount. One that the servers or the daemon cannot find
// just now stays for a later call. It does nothing before Linux 5.6, or where the supervisor may
// not trace the process.
void move_dead_watches();

}  // namespace ahead::run

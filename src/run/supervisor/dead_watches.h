// See run/state/watch_numbers.h.
#pragma once

#include <sys/types.h>

#include <vector>

namespace ahead::run {

// Moves the watches of these processes from that dead mount to the new one, in the background. One
// that cannot be moved ends with IN_IGNORED, as after an unmount. It does nothing before Linux 5.6,
// or where the supervisor may not trace the process.
void move_watches_from(dev_t device, std::vector<pid_t> processes);

}  // namespace ahead::run

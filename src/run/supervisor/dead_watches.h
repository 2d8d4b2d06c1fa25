// An inotify watch is tied to the kernel's inode, and so hears nothing once its mount's daemon has
// been replaced. The kernel says so only when nothing uses that mount any more.
#pragma once

#include <sys/types.h>

namespace ahead::run {

// Removes the process's watches on that device, so that it reads IN_IGNORED for each. That takes
// Linux 5.6, and the right to trace the process.
void end_watches_on(dev_t device, pid_t process);

}  // namespace ahead::run

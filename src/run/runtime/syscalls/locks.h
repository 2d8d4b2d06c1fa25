// Locks on the share are mutations: the job guesses that they are free, and the server decides.
// It knows those of its own processes. Nothing can confirm a lock on local disk, so that waits.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_flock(int fd, int operation);
long lock_whole_on_share(int fd, int operation);
long lock_range_on_share(int fd, int command, struct flock* range);

}  // namespace ahead::run

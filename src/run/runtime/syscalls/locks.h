// Locks on the share are mutations: the job guesses that they are free, and the server decides.
// It knows those of its own processes. For locks on local disk, see run/state/local_locks.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_flock(int fd, int operation);
// For a file of the share, or a local one that the job has opened.
long lock_whole_file(int fd, int operation);
long lock_range_of_file(int fd, int command, struct flock* range);

}  // namespace ahead::run

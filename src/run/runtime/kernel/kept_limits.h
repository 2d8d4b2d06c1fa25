// The kernel has the limits that the runtime needs: no core file before a crash is confirmed, room
// for the hidden descriptors, and the runtime's own memory on top of the program's. Whoever asks,
// by prlimit or through /proc, is told those that the program has set.
#pragma once

#include "run/state/process.h"

namespace ahead::run {

// `real` is what the kernel says of a process that has `kept` these.
rlimit limit_for_program(int resource, rlimit real, const KeptLimits& kept);
rlimit limit_for_kernel(int resource, rlimit wanted);

}  // namespace ahead::run

#pragma once

#include <sys/types.h>

namespace ahead::run {

// By a signal, as the kernel has it.
bool is_stopped(pid_t pid);
// The same, after any SIGCONT that has reached us has reached the rest of our process group.
bool is_still_stopped(pid_t pid);

}  // namespace ahead::run

#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// Nobody outside the job can tell when this new program's descriptors close.
bool holds_nothing_outside(int program_fd);

// A hash of what the kernel keeps for a process through execve, but for pending signals. Nothing if
// there is something that a clone made at another time could not stand in for.
std::optional<Key> kernel_state(int program_fd);

}  // namespace ahead::run

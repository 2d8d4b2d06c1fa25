#pragma once

#include "runtime/core/program.h"

namespace ahead {

// A hash of all that the kernel keeps for a process that has just called execve, but for its
// memory. Nothing if there is something that a clone of another process could not stand in for.
std::optional<Key> kernel_state(int program_fd);

}  // namespace ahead

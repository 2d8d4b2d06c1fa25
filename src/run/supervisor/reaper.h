#pragma once

#include "run/supervisor/undo/checkpoints.h"

namespace ahead::run {

// Reaps the supervisor's children for ever, and journals the ends that they could not.
void start_reaper(Checkpoints& checkpoints);

// What a process brings on itself may have come of a wrong guess. Any other signal stands.
bool is_own_doing(const Process& process, int signal);

}  // namespace ahead::run

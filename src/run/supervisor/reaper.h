#pragma once

#include "run/supervisor/undo/checkpoints.h"

namespace ahead::run {

// Reaps the supervisor's children for ever, and journals the ends that they could not.
void start_reaper(Checkpoints& checkpoints);

}  // namespace ahead::run

// The supervisor's side of run/state/zygote.h.
#pragma once

#include <span>

#include "run/state/job.h"

namespace ahead::run {

// Gives each of these checkpoints that has only a zygote a clone of its own, and the signals that
// would have reached that.
void clone_from_zygotes(std::span<Checkpoint* const> checkpoints);

}  // namespace ahead::run

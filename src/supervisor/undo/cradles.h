// The supervisor's side of job/cradle.h. Everything here needs the job's lock.
#pragma once

#include <span>

#include "job/job.h"

namespace ahead {

// Gives each of these checkpoints that has only a cradle a clone of its own, and the signals that
// would have reached that.
void clone_from_cradles(std::span<Checkpoint* const> checkpoints);

}  // namespace ahead

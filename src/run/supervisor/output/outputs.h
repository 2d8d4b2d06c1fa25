#pragma once

#include <span>

#include "base/result.h"
#include "run/state/job.h"

namespace ahead::run {

// Does what the processes believe they have done. An error is one that they can no longer be told
// of.
Status carry_out(std::span<Output* const> outputs);

}  // namespace ahead::run

#pragma once

#include "tools/lab/load/plan.h"

namespace ahead::tools::lab {

// Prints a line of JSON for each period, then one for the whole. Fails at the first wrong answer.
Status run_load(const LoadPlan& plan);

}  // namespace ahead::tools::lab

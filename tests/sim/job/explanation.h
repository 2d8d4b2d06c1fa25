#pragma once

#include "sim/job/share.h"

namespace ahead::sim {

// Fails unless some run in which each call waited explains the witness's record: what every call
// that stands was told, the order of the output, and what `share` holds at the end.
void demand_explanation(const Share& share);

}  // namespace ahead::sim

// The supervisor's part in shared memory (run/state/regions.h). A process looks after its mappings
// at each of its calls. One that makes no call is sent a reminder: a signal on which its runtime
// does the same. For one that is stopped, the supervisor acts itself.
#pragma once

#include "run/state/sys.h"

namespace ahead::run {

// How soon a stopped process is noticed that has a region which another wants.
inline constexpr Time kRegionWatch = 20 * kMillisecond;

bool regions_need_watching();
void watch_regions();

}  // namespace ahead::run

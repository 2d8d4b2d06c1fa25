#pragma once

#include <cstddef>
#include <functional>

namespace ahead::inline wire {

// Calls `work` with each number below `count`, on this thread and on a few that all callers share.
// It never waits for one of those to become free.
void in_parallel(size_t count, const std::function<void(size_t)>& work);

}  // namespace ahead::inline wire

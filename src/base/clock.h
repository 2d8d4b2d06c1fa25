#pragma once

#include <chrono>

namespace ahead::inline base {

// For intervals and deadlines.
using Clock = std::chrono::steady_clock;

// Since 1970, by this machine's clock, which may be wrong and may jump.
inline std::chrono::nanoseconds wall_time() {
  return std::chrono::system_clock::now().time_since_epoch();
}

}  // namespace ahead::inline base

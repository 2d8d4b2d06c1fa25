#pragma once

#include <algorithm>
#include <cstdint>

#include "base/limits.h"

namespace ahead::inline base {

// Remembers for a while how far a clock has been set back, since times that were taken from it
// before are still about. It follows the clock's offset from one that never steps.
class Setback {
 public:
  void note(int64_t offset, int64_t steady_now) {
    // Two clocks are never read at quite the same moment.
    const bool has_fallen = offset < offset_ - kLeastStep;
    if (has_fallen) forget_at_ = steady_now + kClockMemoryNanoseconds;
    if (steady_now >= forget_at_ || offset > highest_) highest_ = offset;
    offset_ = offset;
  }
  int64_t amount() const { return std::min(highest_ - offset_, kMaxSetbackNanoseconds); }

 private:
  static constexpr int64_t kLeastStep = 20 * kMillisecond;

  int64_t offset_ = INT64_MIN / 2, highest_ = offset_;
  int64_t forget_at_ = 0;
};

}  // namespace ahead::inline base

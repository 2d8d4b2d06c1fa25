// Stalls such as a crowded machine causes, but far more often, so that a test or a mechanism which
// rests on a short window fails within a run or two: see journal/chance-failures.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace ahead::shake {

class Stalls {
 public:
  // A stalled thread stays runnable, as one does that waits for a core.
  void maybe_stall(uint64_t one_in, auto yield) {
    const uint64_t now = __builtin_ia32_rdtsc();
    const uint64_t random = now * 0x9e37'79b9'7f4a'7c15 >> 24;
    if (random % one_in != 0 || paid_at_ > now + kBurst * kShare) return;
    const uint64_t ticks = (random >> 8) % kLongest;
    paid_at_ = std::max(paid_at_.load(), now) + ticks * kShare;
    while (__builtin_ia32_rdtsc() < now + ticks) yield();
  }

 private:
  static constexpr uint64_t kLongest = 130'000'000;  // ticks of the processor: about 50 ms
  static constexpr uint64_t kBurst = 5 * kLongest;   // may be spent at once
  static constexpr uint64_t kShare = 10;             // in the long run, a tenth of the time

  std::atomic<uint64_t> paid_at_ = 0;
};

}  // namespace ahead::shake

// Tells how much could have been fetched in the time that a miss costs. To guess that much for each
// miss at most doubles the wait, on any link.
#pragma once

#include <algorithm>
#include <array>

#include "base/clock.h"
#include "base/limits.h"

namespace ahead::client {

class LinkGauge {
 public:
  // Of one fetch, from its question to the end of its answer. `all_bytes` have come meanwhile.
  void note(Clock::duration time, uint64_t bytes, uint64_t all_bytes) {
    times_[fetches_++ % times_.size()] = time;
    trip_ = *std::ranges::min_element(times_);
    if (bytes < kLeast || trip_.count() <= 0) return;
    // A fetch that has been the quickest so far says only that the link carries at least as much.
    const Seconds transfer = trip_ < time ? std::max<Seconds>(time - trip_, trip_ / 16) : time;
    const double rate = std::max(bytes / transfer.count(), all_bytes / Seconds(time).count());
    // A short transfer is mostly the servers' time, and is no sign that the link has got slower.
    if (rate > best_rate() || transfer > trip_) rates_[large_fetches_++ % rates_.size()] = rate;
  }

  // Before compression.
  uint64_t bytes_per_round_trip() const {
    return std::clamp(static_cast<uint64_t>(best_rate() * trip_.count()), kLeast, kMost);
  }

 private:
  using Seconds = std::chrono::duration<double>;
  static constexpr uint64_t kLeast = 128 * kKiB, kMost = 16 * kMiB;

  // A queue only ever lowers a rate.
  double best_rate() const { return *std::ranges::max_element(rates_); }

  Seconds trip_{};
  std::array<Clock::duration, 64> times_ = [] {
    std::array<Clock::duration, 64> none;
    none.fill(Clock::duration::max());
    return none;
  }();
  std::array<double, 16> rates_{};  // in bytes a second
  size_t fetches_ = 0, large_fetches_ = 0;
};

}  // namespace ahead::client

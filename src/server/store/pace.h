#pragma once

#include <atomic>
#include <thread>

#include "base/clock.h"

namespace ahead::server {

// Holds background work to a rate, so that users keep most of the disk.
class Pace {
 public:
  Pace(double bytes_per_second, const std::atomic<bool>& stop)
      : rate_(bytes_per_second), stop_(stop) {}

  // Sleeps until these bytes are paid for. False once it is time to stop.
  bool pay(uint64_t bytes) {
    constexpr std::chrono::milliseconds kStep(20);
    const std::chrono::duration<double> cost(static_cast<double>(bytes) / rate_);
    paid_until_ =
        std::max(paid_until_, Clock::now() - kStep) + duration_cast<Clock::duration>(cost);
    while (!stop_ && paid_until_ > Clock::now() + kStep) std::this_thread::sleep_for(kStep);
    return !stop_;
  }

 private:
  const double rate_;
  const std::atomic<bool>& stop_;
  Clock::time_point paid_until_;
};

}  // namespace ahead::server

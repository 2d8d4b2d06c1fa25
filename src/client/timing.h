// What pings tell of the link and of this machine's clock.
#pragma once

#include <atomic>

#include "files/inode.h"

namespace ahead {

// One thread adds samples; any may read.
class Timing {
 public:
  // The server's clock read `server_now` at some moment of a round trip that ended at `our_now`.
  void add_sample(Time round_trip, Time our_now, Time server_now) {
    const Time known = round_trip_;
    round_trip_ = known == 0 || round_trip < known ? round_trip : (known + round_trip) / 2;

    // Files made here and on local disk are compared by time, so a doubtful skew is no skew.
    const Time least = server_now - our_now, most = least + round_trip;
    const auto possible = [&](Time offset) {
      return least - kTolerance <= offset && offset <= most + kTolerance;
    };
    if (!possible(clock_offset_)) clock_offset_ = possible(0) ? 0 : least + round_trip / 2;
  }

  Time round_trip() const { return round_trip_; }
  Time clock_offset() const { return clock_offset_; }

 private:
  static constexpr Time kTolerance = 10'000'000;  // well-kept clocks differ by this much

  std::atomic<Time> round_trip_ = 0;
  std::atomic<Time> clock_offset_ = 0;
};

}  // namespace ahead

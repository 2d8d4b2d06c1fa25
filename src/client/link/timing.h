// What pings tell of the link and of this machine's clock.
#pragma once

#include <atomic>

#include "fs/inode.h"

namespace ahead::client {

// One thread adds samples; any may read.
class Timing {
 public:
  // The server's clock read `server_now` at some moment of a round trip that ended at `our_now`.
  void add_sample(Time round_trip, Time our_now, Time server_now) {
    const Time known = round_trip_;
    round_trip_ = known == 0 || round_trip < known ? round_trip : (known + round_trip) / 2;

    const Time least = server_now - our_now, most = least + round_trip;
    const auto within = [&](Time offset, Time margin) {
      return least - margin <= offset && offset <= most + margin;
    };
    if (within(clock_offset_, clock_offset_ == 0 ? kIgnoredSkew : kJitter)) return;
    clock_offset_ = within(0, kIgnoredSkew) ? 0 : least + round_trip / 2;
  }

  Time round_trip() const { return round_trip_; }
  Time clock_offset() const { return clock_offset_; }

 private:
  // Programs compare files' times with this machine's clock, and make complains of one in the
  // future. So a small or doubtful skew is better left alone.
  static constexpr Time kIgnoredSkew = 250 * kMillisecond;
  static constexpr Time kJitter = 10 * kMillisecond;

  std::atomic<Time> round_trip_ = 0;
  std::atomic<Time> clock_offset_ = 0;
};

}  // namespace ahead::client

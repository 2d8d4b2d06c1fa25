// What pings tell of the link and of this machine's clock.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdlib>

#include "fs/inode.h"

namespace ahead::client {

// One thread adds samples; any may read.
class Timing {
 public:
  // The server's clock read `server_now` at some moment of a round trip that ended at `our_now`.
  void add_sample(Time round_trip, Time our_now, Time server_now) {
    const Time known = round_trip_;
    const bool was_in_doubt = is_in_doubt_;
    is_in_doubt_ = known != 0 && round_trip > known + kHeldUp;
    if (!is_in_doubt_ || was_in_doubt)
      round_trip_ = known == 0 || round_trip < known ? round_trip : (known + round_trip) / 2;
    shortest_ = std::min(shortest_, round_trip);

    const Time least = server_now - our_now, most = least + round_trip;
    if (least - kTolerance <= clock_offset_ && clock_offset_ <= most + kTolerance) return;
    const Time smallest = std::clamp<Time>(0, least, most);
    // A ping may have been held up on its way out, as by a cut link or a paused daemon. The middle
    // of its round trip then lies in the server's future, and the server would restamp every edit.
    clock_offset_ = std::abs(smallest) < kSmallSkew ? smallest : least + shortest_ / 2;
  }

  // It read that at some time before `our_now`. Returns whether that shows a step forward.
  bool note_past_reading(Time our_now, Time server_now) {
    if (server_now - our_now <= clock_offset_ + kSmallSkew) return false;
    clock_offset_ = server_now - our_now;
    return true;
  }

  Time round_trip() const { return round_trip_; }
  Time clock_offset() const { return clock_offset_; }
  // How far this server's clock is ahead of the other's, or 0 if the difference may be mere error.
  Time ahead_of(const Timing& other) const {
    const Time ahead = clock_offset_ - other.clock_offset_;
    return round_trip_ == 0 ||
                   std::abs(ahead) <= (round_trip_ + other.round_trip_) / 2 + 2 * kTolerance
               ? 0
               : ahead;
  }

 private:
  // The corrected clock never contradicts a sample. So a file that is written after this client has
  // heard of another's is the newer of the two, and none arrives with a time in the server's
  // future. But programs compare files' times with this machine's own clock, and `make` complains
  // of one in the future. So a small skew is corrected only as far as it is certain.
  static constexpr Time kSmallSkew = 250 * kMillisecond;
  static constexpr Time kTolerance = kMillisecond;
  // A ping that is this much slower than usual counts only if the next is too. A lone one has met
  // an outage or a pause of the daemon, and changes expire by the round trip: see job_deadlines.h.
  static constexpr Time kHeldUp = 2 * kSecond;

  bool is_in_doubt_ = false;   // of the last sample
  Time shortest_ = INT64_MAX;  // of all round trips
  std::atomic<Time> round_trip_ = 0;
  std::atomic<Time> clock_offset_ = 0;
};

}  // namespace ahead::client

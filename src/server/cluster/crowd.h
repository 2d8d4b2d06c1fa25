// A roll call and a transaction in etcd each cost the same, however many requests share them. So
// while requests keep coming, the sequencer lets more of them gather. It stops once they pause,
// since clients that are all waiting for it will send no more. See journal/blob-log.md.
#pragma once

#include <array>
#include <mutex>

#include "base/clock.h"

namespace ahead::server::cluster {

// Safe on any thread.
class Crowd {
 public:
  void note_request(Clock::time_point now);
  // Whether requests have lately come at 1,500 a second or more.
  bool is_there(Clock::time_point now) const;
  // Until when it is worth waiting for the next request. It may be in the past.
  Clock::time_point expects_more_until(Clock::time_point now) const;
  // Sleeps while that lasts, but not beyond `end`.
  void let_gather(Clock::time_point end) const;

 private:
  static constexpr size_t kRequests = 30;

  mutable std::mutex mutex_;
  std::array<Clock::time_point, kRequests> times_{};  // of the latest requests, in a ring
  size_t oldest_ = 0;
};

}  // namespace ahead::server::cluster

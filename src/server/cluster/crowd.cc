#include "server/cluster/crowd.h"

#include <thread>

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kLately = 20ms;
constexpr auto kPause = 1500us;

}  // namespace

void Crowd::note_request(Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  times_[oldest_] = now;
  oldest_ = (oldest_ + 1) % kRequests;
}

bool Crowd::is_there(Clock::time_point now) const {
  const std::lock_guard lock(mutex_);
  return times_[oldest_] + kLately >= now;
}

Clock::time_point Crowd::expects_more_until(Clock::time_point now) const {
  if (!is_there(now)) return {};
  const std::lock_guard lock(mutex_);
  return times_[(oldest_ + kRequests - 1) % kRequests] + kPause;
}

void Crowd::let_gather(Clock::time_point end) const {
  for (;;) {
    const Clock::time_point now = Clock::now(), until = std::min(end, expects_more_until(now));
    if (until <= now) return;
    std::this_thread::sleep_until(until);
  }
}

}  // namespace ahead::server::cluster

#include "server/log/sync_time.h"

#include <algorithm>
#include <array>
#include <atomic>

namespace ahead::server {
namespace {

constexpr size_t kSyncs = 9;
std::array<std::atomic<Clock::duration>, kSyncs> latest;
std::atomic<size_t> count = 0;

}  // namespace

void note_sync(Clock::duration took) { latest[count++ % kSyncs] = took; }

std::chrono::nanoseconds recent_sync_time() {
  std::array<Clock::duration, kSyncs> times{};
  const size_t known = std::min(count.load(), kSyncs);
  std::copy_n(latest.begin(), known, times.begin());
  std::sort(times.begin(), times.begin() + known);
  return times[known / 2];
}

}  // namespace ahead::server

#include "run/supervisor/batches/restamps.h"

#include <algorithm>
#include <thread>

#include "run/state/job.h"

namespace ahead::run {

void await_clock_after_restamp(const Verdict& verdict, Time last_proposed) {
  constexpr Time kMostSkew = 10 * kMillisecond, kLookAgain = 500 * kMicrosecond;
  Time given = 0;
  for (const Inode& inode : verdict.inodes) {
    if (!inode.is_folder()) given = std::max(given, inode.ctime);
  }
  if (given <= last_proposed) return;
  const Time start = read_clock(CLOCK_REALTIME), end = std::min(given, start + kMostSkew);
  // Somebody may set the clock back meanwhile.
  while (read_clock(CLOCK_REALTIME_COARSE) <= end && read_clock(CLOCK_REALTIME) >= start)
    std::this_thread::sleep_for(std::chrono::nanoseconds(kLookAgain));
}

}  // namespace ahead::run

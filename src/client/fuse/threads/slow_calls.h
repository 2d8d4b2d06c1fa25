// Sums up the requests that take long, by user, program and kind of call, for `ahead status`. An
// IDE that crawls seldom has one call that hangs. It makes thousands that each take a round trip.
#pragma once

#include <map>
#include <span>
#include <tuple>

#include "base/mutex.h"
#include "client/fuse/threads/request_queue.h"
#include "client/mount_state/mount_waits.h"

namespace ahead::client::mount {

// For any thread.
class SlowCalls {
 public:
  // Less is taken for the cost of the call itself.
  static bool is_slow(const RequestQueue::Entry& request);

  void note_end(const RequestQueue::Entry& request);
  // The user's longest sums, with those of the requests that are still `waiting` first.
  std::vector<UnplacedWait> report(uid_t user, std::span<const RequestQueue::Entry> waiting);

 private:
  struct Sum {
    UnplacedWait shown;
    Clock::duration longest{};  // of the call whose file is shown
    Clock::time_point last_end;
  };
  using Sums = std::map<std::tuple<uint64_t, std::string, MountWait::Kind>, Sum>;

  static void add(Sums& sums, const RequestQueue::Entry& request, const std::string& program);

  Mutex mutex_;
  Sums ended_ AHEAD_GUARDED_BY(mutex_);
};

}  // namespace ahead::client::mount

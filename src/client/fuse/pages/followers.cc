#include "client/fuse/pages/followers.h"

#include <fuse_lowlevel.h>

#include <csignal>

#include "client/fuse/caller/system_call.h"

namespace ahead::client::mount {
namespace {

constexpr size_t kMost = 1024;

}  // namespace

void Followers::note_padding(uint64_t from) {
  const MutexLock lock(mutex_);
  paddings_.insert(from);
  if (paddings_.size() > kMost) paddings_.erase(std::prev(paddings_.end()));  // it keeps shrinking
}

void Followers::await(uint64_t size, fuse_session* session) {
  MutexLock lock(mutex_);
  if (paddings_.empty() || *paddings_.begin() >= size) return;
  lock.unlock();
  // One that has read the file once and now computes must not hold up every later append.
  threads_.forget_if([session](pid_t thread) {
    bool is_back = false;
    await_turn_of(
        thread, [session] { return fuse_session_exited(session); }, &is_back);
    return is_back || (kill(thread, 0) != 0 && errno == ESRCH);
  });
  lock.lock();
  paddings_.erase(paddings_.begin(), paddings_.lower_bound(size));
}

}  // namespace ahead::client::mount

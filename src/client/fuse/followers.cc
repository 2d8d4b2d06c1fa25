#include "client/fuse/followers.h"

#include <fuse_lowlevel.h>

#include <csignal>

#include "client/fuse/system_call.h"

namespace ahead::client::mount {
namespace {

constexpr size_t kMost = 1024;

}  // namespace

void Followers::note_reader(pid_t thread) {
  const std::lock_guard lock(mutex_);
  if (thread == 0 || (!threads_.empty() && threads_.back() == thread)) return;
  std::erase(threads_, thread);
  threads_.push_back(thread);
  if (threads_.size() > kMost) threads_.pop_front();
}

void Followers::note_padding(uint64_t from) {
  const std::lock_guard lock(mutex_);
  paddings_.insert(from);
  if (paddings_.size() > kMost) paddings_.erase(std::prev(paddings_.end()));  // it keeps shrinking
}

void Followers::await(uint64_t size, fuse_session* session) {
  std::unique_lock lock(mutex_);
  if (paddings_.empty() || *paddings_.begin() >= size) return;
  std::erase_if(threads_, [](pid_t thread) { return kill(thread, 0) != 0 && errno == ESRCH; });
  const std::deque<pid_t> threads = threads_;
  lock.unlock();
  for (const pid_t thread : threads)
    await_turn_of(thread, [session] { return fuse_session_exited(session); });
  lock.lock();
  paddings_.erase(paddings_.begin(), paddings_.lower_bound(size));
}

}  // namespace ahead::client::mount

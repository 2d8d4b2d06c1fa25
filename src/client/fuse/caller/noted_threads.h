// Threads that have been given an answer, and may have yet to act on it.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>

#include "base/mutex.h"

namespace ahead::client::mount {

// It keeps the latest ones. For any thread.
class NotedThreads {
 public:
  void note(pid_t thread) {
    const MutexLock lock(mutex_);
    if (thread != 0) notes_[thread] = ++count_;
    const auto age = [](const auto& note) { return note.second; };
    if (notes_.size() > kMost) notes_.erase(std::ranges::min_element(notes_, {}, age));
  }

  // `is_done` may wait. A thread that is noted again meanwhile stays.
  void forget_if(const std::function<bool(pid_t)>& is_done) {
    MutexLock lock(mutex_);
    for (const auto& [thread, note] : std::map(notes_)) {
      lock.unlock();
      const bool may_go = is_done(thread);
      lock.lock();
      if (may_go && notes_.contains(thread) && notes_.at(thread) == note) notes_.erase(thread);
    }
  }

 private:
  static constexpr size_t kMost = 1024;

  Mutex mutex_;
  std::map<pid_t, uint64_t> notes_ AHEAD_GUARDED_BY(mutex_);
  uint64_t count_ AHEAD_GUARDED_BY(mutex_) = 0;
};

}  // namespace ahead::client::mount

#pragma once

#include <deque>
#include <mutex>
#include <span>

#include "base/limits.h"
#include "server/log/log.h"

namespace ahead::server {

// The end of a volume's log, kept in memory while the volume moves. Servers of the next group copy
// the store, and then follow the log from here, so that next to nothing is left to copy once the
// volume is frozen. A standby that keeps up is fed from here too. Safe on any thread.
class RecentEntries {
 public:
  void keep(uint64_t most_bytes) {
    const std::lock_guard lock(mutex_);
    drop_down_to(most_bytes_ = most_bytes);
  }

  // Before the store shows them.
  void add(Position first, std::span<const std::string> entries) {
    const std::lock_guard lock(mutex_);
    if (most_bytes_ == 0) return;
    if (entries_.empty()) first_ = first;
    for (const std::string& entry : entries) bytes_ += entries_.emplace_back(entry).size();
    drop_down_to(most_bytes_);
  }

  void drop_through(Position position) {
    const std::lock_guard lock(mutex_);
    for (; !entries_.empty() && first_ <= position; entries_.pop_front(), first_++)
      bytes_ -= entries_.front().size();
  }

  // For a position that the store has passed. It gives at least one.
  Result<std::vector<std::string>> after(Position position, size_t most_bytes) const {
    const std::lock_guard lock(mutex_);
    if (position + 1 < first_ || position + 1 >= first_ + entries_.size()) {
      return Error{ESTALE, "it no longer has that part of the log"};
    }
    std::vector<std::string> some;
    size_t bytes = 0;
    for (auto at = entries_.begin() + (position + 1 - first_); at != entries_.end(); ++at) {
      bytes += at->size();
      if (bytes > most_bytes && !some.empty()) break;
      some.push_back(*at);
    }
    return some;
  }

 private:
  void drop_down_to(uint64_t bytes) {
    for (; bytes_ > bytes; entries_.pop_front(), first_++) bytes_ -= entries_.front().size();
  }

  mutable std::mutex mutex_;
  uint64_t most_bytes_ = 0;
  Position first_ = 0;
  std::deque<std::string> entries_;
  uint64_t bytes_ = 0;
};

}  // namespace ahead::server

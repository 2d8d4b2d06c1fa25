// What the kernel may be told of an open file's size.
//
// It pads the last page with zeros. When it hears of a larger size it takes that first and drops
// the page afterwards, and a reader in between gets the zeros. So the pages are dropped before it
// hears of growth, and a reply that cannot wait for that gives the old size. That must never be
// less than the kernel has heard already, or it would cut off mappings with their stores.
//
// A thread that is given a larger size by a look-up or a `stat` also zeroes the cached bytes beyond
// it, under no lock and whenever it next runs. By then a log may have grown again, and its follower
// would read zeros for the new line. So growth comes only from a write's own answer, or from one of
// the daemon's look-ups, and nothing more is allowed until that has returned.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <utility>

#include "base/mutex.h"

namespace ahead::client::mount {

// For any thread.
class KernelSize {
 public:
  // The file has been opened for reading. The kernel has heard of no more than this.
  void begin_reading(uint64_t size) {
    const MutexLock lock(mutex_);
    if (std::exchange(is_read_, true)) return;
    raise(allowed_, size);
    known_ = size;
  }
  bool is_growth(uint64_t size) {
    const MutexLock lock(mutex_);
    return is_read_ && size > known_;
  }
  // As much of that size as a reply may give without dropping pages.
  uint64_t limit(uint64_t size) {
    const MutexLock lock(mutex_);
    if (!is_read_) raise(allowed_, size);
    return std::min(size, allowed_);
  }
  uint64_t allowed() {
    const MutexLock lock(mutex_);
    return allowed_;
  }
  // For allowing growth. Its holder may wait for pages to be read or written, so those must not.
  std::unique_lock<std::mutex> turn_to_grow() { return std::unique_lock(growing_); }
  std::unique_lock<std::mutex> try_turn_to_grow() { return {growing_, std::try_to_lock}; }
  // The kernel may hear of this size.
  void allow(uint64_t size) {
    const MutexLock lock(mutex_);
    raise(allowed_, size);
  }
  // It has heard, and has no padding below it.
  void note_known(uint64_t size) {
    const MutexLock lock(mutex_);
    raise(allowed_, size);
    raise(known_, size);
  }
  // The same for a size that may be smaller, and was found after `rises` had been read.
  void note_known(uint64_t size, uint64_t rises) {
    const MutexLock lock(mutex_);
    if (rises == rises_) allowed_ = known_ = std::min(known_, size);
    raise(allowed_, size);
    raise(known_, size);
  }
  uint64_t rises() {
    const MutexLock lock(mutex_);
    return rises_;
  }

 private:
  void raise(uint64_t& bound, uint64_t size) AHEAD_REQUIRES(mutex_) {
    bound = std::max(bound, size);
    rises_++;
  }

  std::mutex growing_;  // taken before the next
  Mutex mutex_;
  bool is_read_ AHEAD_GUARDED_BY(mutex_) = false;
  uint64_t allowed_ AHEAD_GUARDED_BY(mutex_) = 0, known_ AHEAD_GUARDED_BY(mutex_) = 0;
  uint64_t rises_ AHEAD_GUARDED_BY(mutex_) = 0;  // counts the calls that may have raised one
};

// The sizes that the kernel may have for an open file. It ignores some replies, and does not say
// which. For any thread.
class PossibleSizes {
 public:
  // A size below the `present` one may be from before a write, and the kernel would ignore it.
  void note_given(uint64_t size, uint64_t present) {
    const MutexLock lock(mutex_);
    sizes_.insert(updated(size, present));
    if (sizes_.size() > kMost) sizes_.erase(std::next(sizes_.begin()));
  }
  void note_taken(uint64_t size, uint64_t present) {
    const MutexLock lock(mutex_);
    if (updated(size, present) == size) sizes_ = {size};
  }
  void note_write(uint64_t end) {
    const MutexLock lock(mutex_);
    if (sizes_.empty() || *sizes_.begin() >= end) return;
    sizes_.erase(sizes_.begin(), sizes_.lower_bound(end));
    sizes_.insert(end);
  }
  bool contains(uint64_t size) {
    const MutexLock lock(mutex_);
    return sizes_.contains(size);
  }

 private:
  static constexpr size_t kMost = 64;

  uint64_t updated(uint64_t size, uint64_t present) const AHEAD_REQUIRES(mutex_) {
    return std::max(size, sizes_.empty() ? present : std::min(present, *sizes_.begin()));
  }

  Mutex mutex_;
  std::set<uint64_t> sizes_ AHEAD_GUARDED_BY(mutex_);
};

}  // namespace ahead::client::mount

// What the kernel may be told of an open file's size.
//
// It pads the last page with zeros. When it hears of a larger size it takes that first and drops
// the page afterwards, and a reader in between gets the zeros. So the pages are dropped before it
// hears of growth, and a reply that cannot wait for that gives the old size. That must never be
// less than the kernel has heard already, or it would cut off mappings with their stores.
#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <utility>

namespace ahead::client::mount {

// For any thread.
class KernelSize {
 public:
  // The file has been opened for reading. The kernel has heard of no more than this.
  void begin_reading(uint64_t size) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_read_, true)) return;
    raise(allowed_, size);
    known_ = size;
  }
  bool is_growth(uint64_t size) {
    const std::lock_guard lock(mutex_);
    return is_read_ && size > known_;
  }
  // As much of that size as a reply may give without dropping pages.
  uint64_t limit(uint64_t size) {
    const std::lock_guard lock(mutex_);
    if (!is_read_) raise(allowed_, size);
    return std::min(size, allowed_);
  }
  uint64_t allowed() {
    const std::lock_guard lock(mutex_);
    return allowed_;
  }
  // The kernel may hear of this size.
  void allow(uint64_t size) {
    const std::lock_guard lock(mutex_);
    raise(allowed_, size);
  }
  // It has heard, and has no padding below it.
  void note_known(uint64_t size) {
    const std::lock_guard lock(mutex_);
    raise(allowed_, size);
    raise(known_, size);
  }
  // The same for a size that may be smaller, and was found after `rises` had been read.
  void note_known(uint64_t size, uint64_t rises) {
    const std::lock_guard lock(mutex_);
    if (rises == rises_) allowed_ = known_ = std::min(known_, size);
    raise(allowed_, size);
    raise(known_, size);
  }
  uint64_t rises() {
    const std::lock_guard lock(mutex_);
    return rises_;
  }

 private:
  void raise(uint64_t& bound, uint64_t size) {
    bound = std::max(bound, size);
    rises_++;
  }

  std::mutex mutex_;
  bool is_read_ = false;
  uint64_t allowed_ = 0, known_ = 0;
  uint64_t rises_ = 0;  // counts the calls that may have raised one
};

}  // namespace ahead::client::mount

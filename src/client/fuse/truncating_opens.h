// Keeps a mapping's old pages from landing on a file that an open with O_TRUNC has emptied.
//
// The kernel writes no page during a SETATTR. It does during an OPEN, and drops the file's pages
// only after the answer.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <shared_mutex>

#include "base/result.h"

namespace ahead::client::mount {

// For one file, and any thread.
class TruncatingOpens {
 public:
  // `flush_pages` has the kernel send those that are left. If `resize` fails, none is dropped.
  Status truncate(const std::function<Status()>& resize, const std::function<void()>& flush_pages) {
    std::unique_lock lock(resizing_);
    AHEAD_TRY(resize());
    flushing_++;
    lock.unlock();
    flush_pages();
    flushing_--;
    return {};
  }

  // To hold while a page is written. It holds nothing if the page has been cut off.
  std::shared_lock<std::shared_mutex> admit_page() {
    std::shared_lock lock(resizing_);
    if (flushing_ > 0) lock.unlock();
    return lock;
  }

 private:
  std::shared_mutex resizing_;
  std::atomic<int> flushing_ = 0;
};

}  // namespace ahead::client::mount

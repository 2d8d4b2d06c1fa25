#pragma once

#include "run/runtime/kernel/thread.h"

namespace ahead::run {

// For a handler that may have interrupted the holder of the job's lock, half way through an entry
// of the StoreLog. What the handler stores must stand, whatever becomes of that section.
class UnloggedStores {
 public:
  UnloggedStores() { std::atomic_signal_fence(std::memory_order_seq_cst); }
  UnloggedStores(const UnloggedStores&) = delete;
  ~UnloggedStores() {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    thread().holds_job_lock = held_;
  }

 private:
  const bool held_ = std::exchange(thread().holds_job_lock, false);
};

}  // namespace ahead::run

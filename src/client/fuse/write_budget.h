#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>

namespace ahead::client::mount {

// Caps the unsaved writes of the whole mount.
class WriteBudget {
 public:
  bool has_room();
  void wait_for_room();
  void spend(size_t bytes);
  void refund(size_t bytes);
  size_t spent();
  void count_batches(int change);
  void wait_for_verdicts(std::chrono::seconds at_most);

 private:
  std::mutex mutex_;
  std::condition_variable refunded_;
  size_t spent_ = 0;
  int batches_ = 0;  // awaiting a verdict
};

}  // namespace ahead::client::mount

#include "client/fuse/writeback/write_budget.h"

#include "base/limits.h"

namespace ahead::client::mount {

bool WriteBudget::has_room() { return spent() < kMaxUnsavedMountBytes; }

void WriteBudget::wait_for_room(Ino file) {
  MutexLock lock(mutex_);
  refunded_.wait(lock, [&]() AHEAD_REQUIRES(mutex_) {
    return spent_ < kMaxUnsavedMountBytes || batches_ == 0 ||
           spent_in_[volume_of(file)] < kMaxUnsavedBytesOverBudget;
  });
}

void WriteBudget::spend(Ino file, size_t bytes) {
  const MutexLock lock(mutex_);
  spent_ += bytes;
  spent_in_[volume_of(file)] += bytes;
}

void WriteBudget::refund(Ino file, size_t bytes) {
  const MutexLock lock(mutex_);
  spent_ -= bytes;
  spent_in_[volume_of(file)] -= bytes;
}

size_t WriteBudget::spent() {
  const MutexLock lock(mutex_);
  return spent_;
}

void WriteBudget::count_batches(int change) {
  const MutexLock lock(mutex_);
  batches_ += change;
  refunded_.notify_all();
}

void WriteBudget::wait_for_verdicts(std::chrono::seconds at_most) {
  MutexLock lock(mutex_);
  refunded_.wait_for(lock, at_most, [this]() AHEAD_REQUIRES(mutex_) { return batches_ == 0; });
}

}  // namespace ahead::client::mount

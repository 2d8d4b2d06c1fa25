#include "server/frontend/memory_budget.h"

#include <utility>

#include "base/result.h"

namespace ahead::server {

MemoryBudget::User& MemoryBudget::user(uint32_t uid) {
  const std::lock_guard lock(mutex_);
  return users_[uid];
}

MemoryBudget::Account::Account(MemoryBudget& budget, uint32_t uid, std::function<void()> wake)
    : budget_(budget), user_(budget.user(uid)), wake_(std::move(wake)) {}

MemoryBudget::Account::~Account() {
  std::unique_lock lock(budget_.mutex_);
  if (waiting_) std::erase(user_.waiting, this);
  if (user_.overdrawn == this) user_.overdrawn = nullptr;
  user_.unsent -= unsent_;
  user_.partial -= partial_;
  user_.unanswered -= unanswered_;
  wake_others(lock);
}

bool MemoryBudget::Account::hold_partial(size_t bytes) {
  std::unique_lock lock(budget_.mutex_);
  const size_t partial = user_.partial - partial_ + bytes;
  const bool grows = bytes > partial_;
  if (grows && partial + user_.unanswered > budget_.limit_ && user_.overdrawn != this) {
    if (user_.overdrawn || user_.unanswered > 0) {
      if (!std::exchange(waiting_, true)) user_.waiting.push_back(this);
      return false;
    }
    user_.overdrawn = this;
  }
  user_.partial = partial;
  partial_ = bytes;
  if (grows) return true;
  if (user_.overdrawn == this) user_.overdrawn = nullptr;
  wake_others(lock);
  return true;
}

void MemoryBudget::Account::add_unanswered(ptrdiff_t bytes) {
  std::unique_lock lock(budget_.mutex_);
  AHEAD_CHECK(bytes >= 0 || static_cast<size_t>(-bytes) <= unanswered_);
  unanswered_ += bytes;
  user_.unanswered += bytes;
  if (bytes < 0) wake_others(lock);
}

void MemoryBudget::Account::add_unsent(ptrdiff_t bytes) {
  unsent_ += bytes;
  user_.unsent += bytes;
}

size_t MemoryBudget::Account::unsent_to_user() const { return user_.unsent; }

void MemoryBudget::Account::charge_time(Clock::time_point began, Clock::time_point ended) {
  const std::lock_guard lock(budget_.mutex_);
  const auto latest = ended + std::chrono::nanoseconds(kLongestRestNanoseconds);
  user_.paid_by = std::min(std::max(user_.paid_by, began) + 2 * (ended - began), latest);
}

Clock::time_point MemoryBudget::Account::rests_until() const {
  const std::lock_guard lock(budget_.mutex_);
  return user_.paid_by - std::chrono::nanoseconds(kTimeSliceNanoseconds);
}

const std::shared_ptr<MemoryBudget::Watches>& MemoryBudget::Account::watches() const {
  return user_.watches;
}

bool MemoryBudget::Account::is_exhausted() const {
  const std::lock_guard lock(budget_.mutex_);
  return user_.partial + user_.unanswered > budget_.limit_;
}

bool MemoryBudget::Account::has_overdraft() const {
  const std::lock_guard lock(budget_.mutex_);
  return user_.overdrawn == this;
}

// A few at a time, the longest waiting first, would spare wake-ups. But one that is woken may have
// nothing more to read, and would then pass its turn to nobody.
void MemoryBudget::Account::wake_others(std::unique_lock<std::mutex>& lock) {
  const bool has_room = user_.partial + user_.unanswered < budget_.limit_ / 8 * 7;
  if (!has_room && (user_.unanswered > 0 || user_.overdrawn)) return;
  std::vector<std::function<void()>> wakes;
  for (Account* account : std::exchange(user_.waiting, {})) {
    account->waiting_ = false;
    wakes.push_back(account->wake_);
  }
  lock.unlock();
  for (const auto& wake : wakes) wake();
}

}  // namespace ahead::server

#include "server/frontend/reading/readers.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace ahead::server {

Readers::Readers(size_t threads) : most_per_user_(std::max<size_t>(threads, 2) - 1) {
  while (threads_.size() < threads) threads_.emplace_back([this] { work(); });
}

void Readers::run(uint32_t uid, std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  if (stopping_) return;
  User& user = users_.try_emplace(uid, User{.uid = uid, .last_turn = turns_}).first->second;
  user.waiting.push_back(std::move(task));
  wake_one();
}

// Small fetches come in bursts, and waking a thread costs about as much as one of them. So one
// thread is woken at a time, and it wakes the next only if some task is still waiting by then.
void Readers::wake_one() {
  if (asleep_ > 0 && !std::exchange(is_waking_, true)) changed_.notify_one();
}

void Readers::stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  threads_.clear();
  users_.clear();
}

// Whoever has the fewest threads, since turns alone would let long tasks gather on all of them.
Readers::User* Readers::next_user() {
  User* next = nullptr;
  for (auto& [uid, user] : users_) {
    if (user.waiting.empty() || user.running == most_per_user_) continue;
    if (!next || std::tie(user.running, user.last_turn) < std::tie(next->running, next->last_turn))
      next = &user;
  }
  return next;
}

void Readers::work() {
  pthread_setname_np(pthread_self(), "reader");
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    User* const user = next_user();
    if (!user) {
      asleep_++;
      changed_.wait(lock);
      asleep_--;
      is_waking_ = false;
      continue;
    }
    std::function<void()> task = std::move(user->waiting.front());
    user->waiting.pop_front();
    user->running++;
    user->last_turn = ++turns_;
    if (next_user()) wake_one();
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
    if (--user->running == 0 && user->waiting.empty()) users_.erase(uint32_t{user->uid});
  }
}

}  // namespace ahead::server

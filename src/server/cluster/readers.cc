#include "server/cluster/readers.h"

namespace ahead::server::cluster {

void Readers::enlist(Done done) {
  std::unique_lock lock(mutex_);
  if (away_) {
    lock.unlock();
    return done(false);
  }
  enlisted_.push_back(std::move(done));
  enlisted_one_.notify_one();
}

std::vector<Readers::Done> Readers::take_enlisted(std::stop_token stop) {
  std::unique_lock lock(mutex_);
  enlisted_one_.wait(lock, stop, [this] { return !enlisted_.empty(); });
  return std::exchange(enlisted_, {});
}

bool Readers::rest(std::stop_token stop, std::chrono::milliseconds time) {
  std::unique_lock lock(mutex_);
  awaits_one_.wait_for(lock, stop, time, [this] { return std::exchange(stirred_, false); });
  return !stop.stop_requested();
}

void Readers::turn_away(bool away) {
  std::lock_guard lock(mutex_);
  away_ = away;
}

void Readers::await(Position goal, Done done) {
  std::unique_lock lock(mutex_);
  if (goal <= applied_) {
    lock.unlock();
    return done(true);
  }
  waiting_.emplace(goal, std::move(done));
  stirred_ = true;
  awaits_one_.notify_one();
}

void Readers::reached(Position applied) {
  std::unique_lock lock(mutex_);
  applied_ = applied;
  std::vector<Done> due;
  for (auto at = waiting_.begin(); at != waiting_.end() && at->first <= applied;) {
    due.push_back(std::move(waiting_.extract(at++).mapped()));
  }
  lock.unlock();
  for (const Done& done : due) done(true);
}

}  // namespace ahead::server::cluster

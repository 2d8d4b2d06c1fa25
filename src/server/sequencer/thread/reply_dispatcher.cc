#include "server/sequencer/thread/reply_dispatcher.h"

#include "base/program.h"

namespace ahead::server {

void ReplyDispatcher::dispatch() {
  // A few answers are not worth the delay of waking the thread.
  constexpr size_t kFew = 4;
  if (open_.answers.empty() && open_.spent.empty()) return;
  if (open_.answers.size() <= kFew && open_.spent.size() <= kFew && undelivered_ == 0) {
    return deliver(std::exchange(open_, {}));
  }
  undelivered_++;
  {
    std::lock_guard lock(mutex_);
    queue_.push_back(std::exchange(open_, {}));
  }
  changed_.notify_one();
}

void ReplyDispatcher::deliver(Parcel parcel) {
  for (auto& [respond, answer] : parcel.answers) respond(std::move(answer));
}

void ReplyDispatcher::run(std::stop_token stop) {
  run_in_background("replies");
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !queue_.empty(); })) {
    std::list<Parcel> parcels = std::exchange(queue_, {});
    lock.unlock();
    for (Parcel& parcel : parcels) {
      deliver(std::move(parcel));
      undelivered_--;
    }
    lock.lock();
  }
}

}  // namespace ahead::server

#include "client/daemon/temp_recovery.h"

#include <poll.h>

#include "base/limits.h"
#include "base/log.h"

namespace ahead::client {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks(50);

}  // namespace

void TempRecovery::recover(SeenPlace place, Done done) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) return;
  if (queue_.size() >= kMaxRecoveriesOfUser) {
    lock.unlock();
    return done(Error{EBUSY, "too many folders are being recovered"});
  }
  try {
    if (!is_working_) worker_ = std::async(std::launch::async, [this] { work(); });
  } catch (const std::system_error& error) {
    lock.unlock();
    return done(system_error("a thread", error.code()));
  }
  is_working_ = true;
  queue_.emplace_back(std::move(place), std::move(done));
  changed_.notify_one();
}

void TempRecovery::stop() {
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  changed_.notify_one();
  const std::future<void> worker = std::move(worker_);
  lock.unlock();
}

Result<TempSight> TempRecovery::run(const TempErrand& errand) {
  if (!is_on_shared_host_) return run_errand(errand, fence_);
  AHEAD_TRY(runner_.begin(errand));
  while (!is_stopped_) {
    pollfd answer{runner_.socket(), POLLIN};
    ::poll(&answer, 1, kBetweenLooks.count());
    if (auto outcome = runner_.advance(fence_)) return std::move(*outcome);
  }
  return Error{EIO, "the client daemon is stopping"};
}

bool TempRecovery::await_work(std::unique_lock<std::mutex>& lock) {
  const auto is_needed = [this] { return is_stopped_ || !queue_.empty(); };
  if (is_on_shared_host_) changed_.wait_for(lock, ErrandRunner::kKeptFor, is_needed);
  while (!is_needed() && !runner_.end()) changed_.wait_for(lock, kBetweenLooks);
  return is_working_ = !is_stopped_ && !queue_.empty();
}

void TempRecovery::work() {
  for (std::unique_lock lock(mutex_); await_work(lock); queue_.pop_front()) {
    const auto& [place, done] = queue_.front();
    lock.unlock();
    const Result<TempSight> outcome = run({TempErrand::Kind::recover, place});
    const bool is_open = outcome || outcome.error().code == kRedoLogUnusable;
    if (is_open && !outcome)
      log_warning("opened ", place.as_named.shown(), " as it is: ", outcome.error().message);
    done(is_open ? Status() : outcome.error());
    lock.lock();
  }
}

}  // namespace ahead::client

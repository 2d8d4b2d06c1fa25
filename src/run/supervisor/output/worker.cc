#include "run/supervisor/output/worker.h"

#include <system_error>
#include <thread>

#include "run/supervisor/start/region.h"

namespace ahead::run {

bool try_to_start_thread(std::function<void()> body) {
  try {
    std::thread(std::move(body)).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

Worker::Worker(Start start) {
  if (start == Start::now && !try_to_start()) abandon_job(kCannotStartThread);
}

bool Worker::try_to_start() {
  return is_started_ = is_started_ || try_to_start_thread([this] { run(); });
}

void Worker::post(std::function<void()> task) {
  AHEAD_CHECK(is_started_);
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  posted_.notify_one();
}

void Worker::run() {
  for (;;) {
    std::unique_lock lock(mutex_);
    posted_.wait(lock, [this] { return !tasks_.empty(); });
    const auto task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace ahead::run

#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

namespace ahead::run {

// Runs tasks in order on a thread of its own, for work that may block. It lasts as long as the
// process.
class Worker {
 public:
  Worker();

  void post(std::function<void()> task);

 private:
  void run();

  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<std::function<void()>> tasks_;
};

}  // namespace ahead::run

// The threads that answer fetches. A fetch cannot be interrupted, and one of a file 200,000 folders
// deep takes a second. So users take turns, and nobody ever has all the threads.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace ahead::server {

// Safe on any thread.
class Readers {
 public:
  explicit Readers(size_t threads);
  ~Readers() { stop(); }

  void run(uint32_t uid, std::function<void()> task);
  // Waits for the tasks that have begun, and drops the others.
  void stop();

 private:
  struct User {
    uint32_t uid = 0;
    std::deque<std::function<void()>> waiting;
    size_t running = 0;
    uint64_t last_turn = 0;
  };

  // Needs `mutex_`. Null if there is nothing that may begin.
  User* next_user();
  void wake_one();
  void work();

  const size_t most_per_user_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<uint32_t, User> users_;  // that have a task
  uint64_t turns_ = 0;
  size_t asleep_ = 0;
  bool is_waking_ = false;
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace ahead::server

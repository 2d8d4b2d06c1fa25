#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>

namespace ahead::run {

inline constexpr char kCannotStartThread[] =
    "cannot start the job's supervisor: there are too many processes";
bool try_to_start_thread(std::function<void()> body);

// Runs tasks in order on a thread of its own, for work that may block. It lasts as long as the
// process.
class Worker {
 public:
  // The user may reach her limit on processes at any time, not least through the job's checkpoints.
  // So whoever starts a thread later than the job must be able to do without.
  enum class Start : uint8_t { now, later };

  Worker() : Worker(Start::now) {}
  explicit Worker(Start start);

  // Whether it has its thread, as post() needs.
  bool try_to_start();
  void post(std::function<void()> task);

 private:
  void run();

  bool is_started_ = false;
  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<std::function<void()>> tasks_;
};

}  // namespace ahead::run

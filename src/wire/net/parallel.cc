#include "wire/net/parallel.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <condition_variable>
#include <mutex>

#include "base/log.h"
#include "base/threads.h"

namespace ahead::inline wire {
namespace {

constexpr size_t kHelpers = 4;

// A helper may come to it after its caller has returned, and then finds nothing left.
struct Task {
  void take_part() {
    std::unique_lock lock(mutex);
    while (begun < count) {
      const size_t number = begun++;
      lock.unlock();
      work(number);
      lock.lock();
      if (++finished == count) all_finished.notify_one();
    }
  }

  const size_t count;
  const std::function<void(size_t)>& work;
  std::mutex mutex;
  std::condition_variable all_finished;
  size_t begun = 0, finished = 0;
};

// As many as can be started. The caller does whatever they do not.
struct Helpers {
  Helpers() {
    while (count < kHelpers && try_to_start_thread([this] { pool.attach(); })) count++;
    if (count < kHelpers) log_warning("cannot start a thread, so large batches will take longer");
  }

  asio::thread_pool pool{0};
  size_t count = 0;
};

}  // namespace

void in_parallel(size_t count, const std::function<void(size_t)>& work) {
  if (count == 1) return work(0);
  static auto* const helpers = new Helpers;  // never joined, so exit is quick
  const auto task = std::make_shared<Task>(count, work);
  for (size_t i = 1; i < std::min(count, helpers->count + 1); i++) {
    asio::post(helpers->pool, [task] { task->take_part(); });
  }
  task->take_part();
  std::unique_lock lock(task->mutex);
  task->all_finished.wait(lock, [&] { return task->finished == count; });
}

}  // namespace ahead::inline wire

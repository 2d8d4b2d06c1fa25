// Backs up or restores several volumes at once, each on a thread of its own.
#pragma once

#include <absl/functional/any_invocable.h>

#include <condition_variable>
#include <list>
#include <stop_token>
#include <thread>

#include "base/config/command_line.h"
#include "base/mutex.h"

namespace ahead::tools {

inline const Parameter kParallelOption = {"--parallel N", "How many volumes to copy at once", "8"};
Result<uint64_t> parallel_volumes(const Arguments& arguments);

// What a task returns once it has been asked to stop. Nobody is shown it.
inline const Error kTaskStopped = {ECANCELED, "another volume has failed"};

// Only the thread that made it may call it. Its destructor asks the tasks that are left to stop,
// and waits for them.
class VolumeTasks {
 public:
  using Work = absl::AnyInvocable<Status(const std::stop_token&) &&>;
  // Is called with the outcome of the work, by one of the await functions. Those return its error.
  using Then = std::function<Status(const Status&)>;

  explicit VolumeTasks(size_t most) : most_(most) {}
  VolumeTasks(const VolumeTasks&) = delete;
  ~VolumeTasks();

  // Waits until one more may start, and no task is left for a volume that holds `path`.
  Status await_turn(const std::string& path = "");
  Status await_all();
  void start(std::string path, Work work, Then then);

 private:
  struct Task {
    std::string path;  // as in VolumeEntry
    Then then;
    std::optional<Status> outcome;  // under `mutex_`
    std::jthread thread;
  };

  Status await_one();

  const size_t most_;
  Mutex mutex_;
  std::condition_variable has_ended_;
  std::list<Task> tasks_;
};

}  // namespace ahead::tools

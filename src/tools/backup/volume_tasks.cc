#include "tools/backup/volume_tasks.h"

#include <algorithm>

namespace ahead::tools {

Result<uint64_t> parallel_volumes(const Arguments& arguments) {
  constexpr uint64_t kMostAtOnce = 64;
  return arguments.number("--parallel", 1, kMostAtOnce);
}

VolumeTasks::~VolumeTasks() {
  for (Task& task : tasks_) task.thread.request_stop();
}

Status VolumeTasks::await_turn(const std::string& path) {
  const auto holds_it = [&](const Task& task) {
    return !path.empty() && (task.path.empty() || path.starts_with(task.path + "/"));
  };
  while (tasks_.size() >= most_ || std::ranges::any_of(tasks_, holds_it)) AHEAD_TRY(await_one());
  return {};
}

Status VolumeTasks::await_all() {
  while (!tasks_.empty()) AHEAD_TRY(await_one());
  return {};
}

void VolumeTasks::start(std::string path, Work work, Then then) {
  Task& task = tasks_.emplace_back(Task{std::move(path), std::move(then)});
  task.thread = std::jthread([this, &task, own = std::move(work)](std::stop_token stop) mutable {
    // What the work owns, such as a snapshot, is given up here and not on the caller's thread.
    Status outcome = Work(std::move(own))(std::move(stop));
    const MutexLock lock(mutex_);
    task.outcome = std::move(outcome);
    has_ended_.notify_one();
  });
}

Status VolumeTasks::await_one() {
  std::list<Task> ended;
  {
    MutexLock lock(mutex_);
    const auto find_ended = [this] {
      return std::ranges::find_if(tasks_, [](const Task& one) { return one.outcome.has_value(); });
    };
    has_ended_.wait(lock, [&] { return find_ended() != tasks_.end(); });
    ended.splice(ended.end(), tasks_, find_ended());
  }
  return ended.front().then(ended.front().outcome.value_or(kTaskStopped));
}

}  // namespace ahead::tools

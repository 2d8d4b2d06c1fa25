#include "run/supervisor/threads.h"

#include <algorithm>
#include <filesystem>
#include <string>

#include "base/fd.h"
#include "base/proc.h"

namespace ahead::run {
namespace {

bool has_memory(pid_t thread) {
  const auto pages = read_file("/proc/" + std::to_string(thread) + "/statm");
  return pages && !pages->starts_with("0 ");
}

}  // namespace

std::vector<pid_t> threads_of(pid_t pid) {
  std::vector<pid_t> threads;
  std::error_code error;
  std::filesystem::directory_iterator task("/proc/" + std::to_string(pid) + "/task", error), end;
  for (; task != end; task.increment(error)) threads.push_back(std::stoi(task->path().filename()));
  return threads;
}

bool is_exiting(const std::string& folder) {
  const auto stat = ProcStat::read(folder);
  return stat && stat->is_exiting;
}

bool are_all_threads_exiting(pid_t pid) {
  const std::vector<pid_t> threads = threads_of(pid);
  return !threads.empty() && std::ranges::all_of(threads, [](pid_t thread) {
    return is_exiting("/proc/" + std::to_string(thread));
  });
}

pid_t living_thread_of(pid_t pid) {
  if (has_memory(pid)) return pid;
  for (const pid_t thread : threads_of(pid)) {
    if (has_memory(thread)) return thread;
  }
  return pid;
}

}  // namespace ahead::run

#include "run/supervisor/undo/checkpoint_cap.h"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "base/limits.h"

namespace ahead::run {
namespace {

// A cgroup without a limit has no such file, or one that says "max".
uint64_t limit_in(const std::string& path) {
  uint64_t limit = 0;
  return std::ifstream(path) >> limit ? limit : UINT64_MAX;
}

uint64_t least_limit_on_processes() {
  rlimit own{RLIM_INFINITY, RLIM_INFINITY};
  ::getrlimit(RLIMIT_NPROC, &own);
  uint64_t least = std::min<uint64_t>(own.rlim_cur, limit_in("/proc/sys/kernel/pid_max"));
  std::ifstream groups("/proc/self/cgroup");
  for (std::string number, controller, path; std::getline(groups, number, ':') &&
                                             std::getline(groups, controller, ':') &&
                                             std::getline(groups, path);) {
    if (!controller.empty() && controller != "pids") continue;
    const std::string top = "/sys/fs/cgroup/" + controller;
    for (path.insert(0, top); path.size() >= top.size(); path.resize(path.rfind('/')))
      least = std::min(least, limit_in(path + "/pids.max"));
  }
  return least;
}

}  // namespace

uint64_t checkpoint_cap(uint64_t undo_share) {
  static const uint64_t whole =
      std::min<uint64_t>(least_limit_on_processes(), UINT32_MAX) / kProcessesPerCheckpoint;
  return std::max(kLeastMaxCheckpoints,
                  whole * std::min(undo_share, kDefaultClientMaxUndo) / kDefaultMaxUndo);
}

}  // namespace ahead::run

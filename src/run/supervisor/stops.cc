#include "run/supervisor/stops.h"

#include <unistd.h>

#include "base/fd.h"

namespace ahead::run {

bool is_stopped(pid_t pid) {
  const auto status = read_file("/proc/" + std::to_string(pid) + "/stat");
  return status && status->substr(status->rfind(')') + 1).starts_with(" T");
}

// setpgid() needs the lock that the kernel holds while it signals a group.
bool is_still_stopped(pid_t pid) {
  ::setpgid(0, ::getpgrp());
  return is_stopped(pid);
}

}  // namespace ahead::run

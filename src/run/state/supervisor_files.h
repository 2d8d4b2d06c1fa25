// The descriptors that the supervisor keeps for the job. It has one limit on open files for all the
// job's processes, each of which has such a limit to itself. So each is counted here before it is
// sent or opened, and whoever finds no room waits, or leaves the call to the kernel.
#pragma once

#include <algorithm>

#include "run/state/sys.h"

namespace ahead::run {

class SupervisorFiles {
 public:
  // How many quarters of the room may be in use for one more to be added.
  enum class Claim : uint8_t {
    optional =
        2,      // it lasts while the program keeps something open, and the kernel could do instead
    brief = 3,  // it ends when its batch is released
    needed = 4,
  };

  void set_limit(uint64_t open_files) {
    room_ = std::min<uint64_t>(open_files, INT32_MAX) - std::min(open_files, kSupervisorsOwnFiles);
  }
  bool has_room(Claim claim) const REQUIRES_JOB_LOCK {
    return used_ < room_ / 4 * static_cast<uint32_t>(claim);
  }
  void add(uint32_t count) REQUIRES_JOB_LOCK { used_ += count; }
  // Once they have been closed.
  void remove(uint32_t count) REQUIRES_JOB_LOCK {
    AHEAD_CHECK(count <= used_);
    used_ -= count;
  }

 private:
  uint32_t room_, used_;
};

}  // namespace ahead::run

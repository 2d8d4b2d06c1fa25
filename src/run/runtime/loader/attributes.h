#pragma once

#include <linux/capability.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/types.h>

#include <cstdint>

#include "run/runtime/kernel/settings.h"

namespace ahead::run {

// What a program inherits through execve, besides its descriptors, working folder and process
// group. A plain program starts as a child of the supervisor, and is given these instead of the
// supervisor's. That includes every privilege that the process has given up, so that leaving the
// job never brings one back.
class ProcessAttributes {
 public:
  // In the process that leaves. It takes the values that the program sees, which for some limits
  // are not the kernel's, and it stops the process's interval timers.
  void capture(uint64_t signal_mask);
  // In the launcher, with every signal blocked. Returns 0 or an error.
  long apply() const;
  // The last thing before execve.
  void allow_signals() const;

 private:
  static constexpr int kMostGroups = 1024;

  void capture_privileges();
  long apply_privileges() const;

  uint64_t blocked_, ignored_;
  itimerval timers_[3];
  rlimit limits_[RLIM_NLIMITS];
  mode_t umask_;
  long io_priority_;
  ThreadSettings scheduling_;

  gid_t real_group_, effective_group_, saved_group_;
  long group_count_;  // negative if there are too many
  gid_t groups_[kMostGroups];
  __user_cap_data_struct capabilities_[_LINUX_CAPABILITY_U32S_3];
  uint64_t bounding_set_, ambient_set_;
  long secure_bits_;
  bool no_new_privileges_;
};

}  // namespace ahead::run

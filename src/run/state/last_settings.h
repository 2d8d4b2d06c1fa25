// Linux answers questions about a zombie's limits and scheduling. A process of a job leaves no real
// zombie, so they are noted as it ends: see run/runtime/syscalls/zombies.h.
#pragma once

#include <sched.h>
#include <sys/resource.h>

#include <cstdint>

#include "run/state/sys.h"

namespace ahead::run {

struct LastSettings {
  // The kernel's first sched_attr. Its header cannot be included beside <sched.h>.
  struct Scheduling {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime, deadline, period;
  };

  // 0 is the caller.
  void read_from(pid_t real_pid) {
    for (int which = 0; which < RLIM_NLIMITS; which++)
      sys(SYS_prlimit64, real_pid, which, 0, &limits[which]);
    sys(SYS_sched_getaffinity, real_pid, sizeof processors, &processors);
    sys(SYS_sched_getattr, real_pid, &scheduling, sizeof scheduling, 0);
  }

  rlimit limits[RLIM_NLIMITS] = {};
  cpu_set_t processors{};
  Scheduling scheduling{};
};

// When a process has itself last set each. A rollback takes those back, and keeps the others.
struct OwnSettings {
  uint64_t limits[RLIM_NLIMITS] = {};
  uint64_t processors = 0, scheduling = 0;
  bool differ_by_thread = false;
};

}  // namespace ahead::run

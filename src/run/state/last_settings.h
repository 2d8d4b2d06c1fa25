// Linux answers questions about a zombie's limits and scheduling. A process of a job leaves no real
// zombie, so they are noted as it ends: see run/runtime/syscalls/zombies.h.
#pragma once

#include <sched.h>
#include <sys/resource.h>

#include <cstdint>
#include <optional>

#include "run/state/containers.h"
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

  // The limits by their own numbers, and then these.
  static constexpr int kProcessors = RLIM_NLIMITS, kScheduling = kProcessors + 1,
                       kCount = kScheduling + 1;

  // 0 is the caller.
  void read_from(pid_t real_pid) {
    has_limits = true;
    for (int which = 0; which < RLIM_NLIMITS; which++)
      has_limits &= sys(SYS_prlimit64, real_pid, which, 0, &limits[which]) == 0;
    sys(SYS_sched_getaffinity, real_pid, sizeof processors, &processors);
    sys(SYS_sched_getattr, real_pid, &scheduling, sizeof scheduling, 0);
  }

  // False if the kernel refuses, as it does a higher priority or hard limit without privilege.
  bool give(int setting, pid_t real_pid) const {
    if (setting < RLIM_NLIMITS)
      return has_limits && sys(SYS_prlimit64, real_pid, setting, &limits[setting], 0) == 0;
    if (setting == kProcessors)
      return sys(SYS_sched_setaffinity, real_pid, sizeof processors, &processors) == 0;
    const uint32_t policy = scheduling.policy | (scheduling.flags & 1 ? SCHED_RESET_ON_FORK : 0);
    const bool has_policy =
        sys(SYS_sched_setscheduler, real_pid, policy, &scheduling.priority) == 0;
    return (scheduling.priority > 0 ||
            sys(SYS_setpriority, PRIO_PROCESS, real_pid, scheduling.nice) == 0) &&
           has_policy;
  }

  rlimit limits[RLIM_NLIMITS] = {};
  // Without CAP_SYS_RESOURCE, prlimit refuses to read those of a process that has called setgid.
  bool has_limits = false;
  cpu_set_t processors{};
  Scheduling scheduling{};
};

// Processors and priority are each thread's own. A rollback leaves them here, and the threads of
// the resumed clone take them as they are made anew.
struct SettingsOfThread {
  Link<SettingsOfThread> link;
  pid_t tid = 0;  // as the job knows it
  LastSettings settings;
  bool keeps_processors = false, keeps_scheduling = false;
};

// When a process has itself last set each. A rollback takes those back, and keeps the others.
struct OwnSettings {
  uint64_t set_at[LastSettings::kCount] = {};
  bool differ_by_thread = false;
  // While the runtime has raised the soft limit on open files: the program's own.
  std::optional<rlim_t> lower_file_limit;
};

// By the real processes whose place its present one has taken. The kernel starts a clone's at zero.
struct PastUsage {
  rusage resources{};    // up to the checkpoint that it has last gone back to
  uint64_t io[7] = {};   // as the lines of /proc/PID/io
  uint64_t peak_size{};  // VmPeak, in KiB
};

}  // namespace ahead::run

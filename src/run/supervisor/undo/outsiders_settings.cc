#include "run/supervisor/undo/outsiders_settings.h"

#include <tuple>

namespace ahead::run {
namespace {

bool is_same(int setting, const LastSettings& one, const LastSettings& other) {
  if (setting == LastSettings::kProcessors) return CPU_EQUAL(&one.processors, &other.processors);
  const auto of = [](const LastSettings::Scheduling& all) {
    return std::tuple(all.policy, all.flags, all.nice, all.priority);
  };
  if (setting == LastSettings::kScheduling) return of(one.scheduling) == of(other.scheduling);
  return one.limits[setting].rlim_cur == other.limits[setting].rlim_cur &&
         one.limits[setting].rlim_max == other.limits[setting].rlim_max;
}

void copy(int setting, const LastSettings& from, LastSettings& to) {
  if (setting == LastSettings::kProcessors) {
    to.processors = from.processors;
  } else if (setting == LastSettings::kScheduling) {
    to.scheduling = from.scheduling;
  } else {
    to.limits[setting] = from.limits[setting];
  }
}

// False if the kernel refuses, as it does a higher priority or hard limit without privilege.
bool set(int setting, const LastSettings& from, pid_t pid) {
  if (setting < RLIM_NLIMITS)
    return sys(SYS_prlimit64, pid, setting, &from.limits[setting], 0) == 0;
  if (setting == LastSettings::kProcessors)
    return sys(SYS_sched_setaffinity, pid, sizeof from.processors, &from.processors) == 0;
  const LastSettings::Scheduling& wanted = from.scheduling;
  const uint32_t policy = wanted.policy | (wanted.flags & 1 ? SCHED_RESET_ON_FORK : 0);
  const bool has_policy = sys(SYS_sched_setscheduler, pid, policy, &wanted.priority) == 0;
  return (wanted.priority > 0 || sys(SYS_setpriority, PRIO_PROCESS, pid, wanted.nice) == 0) &&
         has_policy;
}

void take_changes_from_relays(Process& process, pid_t real_pid) REQUIRES_JOB_LOCK {
  for (Relay& relay : process.relays) {
    LastSettings now = relay.settings;
    now.read_from(relay.pid);
    for (int setting = 0; setting < LastSettings::kCount; setting++) {
      if (is_same(setting, now, relay.settings)) continue;
      copy(setting, now, relay.settings);
      copy(setting, now, process.last_settings);
      process.own_settings.set_at[setting] = 0;
      if (real_pid) set(setting, now, real_pid);
    }
  }
}

}  // namespace

LastSettings note_last_settings(Process& process) {
  process.last_settings.read_from(process.real_pid);
  const LastSettings kernels = process.last_settings;
  rlimit& files = process.last_settings.limits[RLIMIT_NOFILE];
  if (files.rlim_cur == files.rlim_max)
    files.rlim_cur = process.own_settings.lower_file_limit.value_or(files.rlim_cur);
  return kernels;
}

void share_settings_with_relays(Process& process) {
  if (process.relays.empty() || !process.real_pid) return;
  take_changes_from_relays(process, process.real_pid);
  // What a wrong guess had lowered for a relay, nobody could raise again.
  if (process.speculative()) return;
  note_last_settings(process);
  for (Relay& relay : process.relays) {
    for (int setting = 0; setting < LastSettings::kCount; setting++) {
      // The kernel would count the time that the relay has spent on its wrong guess, and kill it.
      if (setting == RLIMIT_CPU || is_same(setting, process.last_settings, relay.settings))
        continue;
      if (set(setting, process.last_settings, relay.pid))
        copy(setting, process.last_settings, relay.settings);
    }
  }
}

void keep_outsiders_settings(const Checkpoint& checkpoint) {
  Process& process = *checkpoint.process;
  OwnSettings& own = process.own_settings;
  own.lower_file_limit.reset();
  if (checkpoint.pid <= 0 || process.last_settings.scheduling.size == 0) return;
  take_changes_from_relays(process, checkpoint.pid);
  const int count = own.differ_by_thread ? int{RLIM_NLIMITS} : LastSettings::kCount;
  for (int setting = 0; setting < count; setting++) {
    if (own.set_at[setting] < checkpoint.at) set(setting, process.last_settings, checkpoint.pid);
  }
}

}  // namespace ahead::run

#include "run/supervisor/undo/outsiders_settings.h"

#include <tuple>

#include "run/state/job.h"
#include "run/supervisor/undo/processor_limits.h"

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

void take_changes_from_relays(Process& process, pid_t real_pid) REQUIRES_JOB_LOCK {
  for (Relay& relay : process.relays) {
    LastSettings now = relay.settings;
    now.read_from(relay.pid);
    for (int setting = 0; setting < LastSettings::kCount; setting++) {
      const bool is_known = setting >= RLIM_NLIMITS || relay.settings.has_limits;
      if (!is_known || is_same(setting, now, relay.settings)) continue;
      copy(setting, now, relay.settings);
      copy(setting, now, process.last_settings);
      process.own_settings.set_at[setting] = 0;
      if (real_pid) now.give(setting, real_pid);
    }
  }
}

}  // namespace

LastSettings note_last_settings(Process& process) {
  process.last_settings.read_from(process.real_pid);
  const LastSettings kernels = process.last_settings;
  if (has_had_soft_limit_raised(process.real_pid, kernels.limits[RLIMIT_CPU]))
    process.own_settings.set_at[RLIMIT_CPU] = job().journal.tail();
  rlimit& files = process.last_settings.limits[RLIMIT_NOFILE];
  if (files.rlim_cur == files.rlim_max)
    files.rlim_cur = process.own_settings.lower_file_limit.value_or(files.rlim_cur);
  return kernels;
}

void share_settings_with_relays(Process& process) {
  if (process.relays.empty() || !process.real_pid) return;
  take_changes_from_relays(process, process.real_pid);
  // What a wrong guess had lowered for a relay, nobody could raise again. A plain program may be
  // another user's, whose limits we cannot read.
  if (process.speculative() || process.is_outside) return;
  note_last_settings(process);
  for (Relay& relay : process.relays) {
    for (int setting = 0; setting < LastSettings::kCount; setting++) {
      // The kernel would count the time that the relay has spent on its wrong guess, and kill it.
      if (setting == RLIMIT_CPU || is_same(setting, process.last_settings, relay.settings))
        continue;
      if (process.last_settings.give(setting, relay.pid))
        copy(setting, process.last_settings, relay.settings);
    }
  }
}

void forget_settings_of_threads(Process& process) {
  for (SettingsOfThread& one : process.last_settings_of_threads) {
    process.last_settings_of_threads.remove(one);
    job().heap.destroy(one);
  }
}

void note_settings_of_thread(Process& process, pid_t tid, const LastSettings& settings) {
  SettingsOfThread& one = job().heap.make<SettingsOfThread>();
  one.tid = tid;
  one.settings = settings;
  process.last_settings_of_threads.push(one);
}

void keep_outsiders_settings(const Checkpoint& checkpoint, bool has_ended) {
  Process& process = *checkpoint.process;
  OwnSettings& own = process.own_settings;
  own.lower_file_limit.reset();
  if (checkpoint.pid <= 0 || process.last_settings.scheduling.size == 0) return;
  take_changes_from_relays(process, 0);
  // The last settings of one that has ended are those of whichever thread called exit.
  const bool knows_first_thread = !has_ended || !own.differ_by_thread;
  const auto is_kept = [&](int setting) { return own.set_at[setting] < checkpoint.at; };
  // The clone's other threads would inherit the first's lower priority, and could not raise it.
  const bool gives_all = knows_first_thread && !checkpoint.of_threads;
  for (int setting = 0; setting < (gives_all ? LastSettings::kCount : int{RLIM_NLIMITS});
       setting++) {
    if (is_kept(setting)) process.last_settings.give(setting, checkpoint.pid);
  }
  if (knows_first_thread && checkpoint.of_threads)
    note_settings_of_thread(process, process.pid, process.last_settings);
  for (SettingsOfThread& one : process.last_settings_of_threads) {
    one.keeps_processors = is_kept(LastSettings::kProcessors);
    one.keeps_scheduling = is_kept(LastSettings::kScheduling);
  }
}

}  // namespace ahead::run

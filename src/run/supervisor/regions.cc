#include "run/supervisor/regions.h"

#include <csignal>
#include <filesystem>

#include "run/state/job.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/stops.h"

namespace ahead::run {
namespace {

// Each thread then enters the runtime before it can run another instruction of the program.
void remind_every_thread(pid_t pid) {
  std::error_code ignored;
  for (const auto& task :
       std::filesystem::directory_iterator("/proc/" + std::to_string(pid) + "/task", ignored)) {
    siginfo_t info{.si_signo = kFreezeSignal, .si_code = kRuntimeCode};
    sys(SYS_rt_tgsigqueueinfo, pid, std::stoi(task.path().filename()), kFreezeSignal, &info);
  }
}

// True if the process is stopped, as by Ctrl-Z, and cannot run on without looking at its mappings.
bool bind_to_heed(Process& process) REQUIRES_JOB_LOCK {
  if (process.is_bound_to_heed || !is_stopped(process.real_pid)) return process.is_bound_to_heed;
  remind_every_thread(process.real_pid);
  // It may have been continued before the reminders were in place.
  return process.is_bound_to_heed = is_stopped(process.real_pid);
}

// A committed holder of memory may be in a call that stores there, so it keeps what it has.
void answer_for_stopped(Process& process) REQUIRES_JOB_LOCK {
  for (const Hold& hold : process.holds) {
    Region* const region = hold.description->region;
    Grant* const grant = region ? region->grant_of(process) : nullptr;
    if (!grant) continue;
    if (grant->access == Access::write) {
      grant->is_refused = true;
    } else {
      region->lower(*grant, Access::none);
    }
  }
  job().regions.changes.notify();
}

bool holds_claimed_pages(const Process& process) REQUIRES_JOB_LOCK {
  for (const ClaimedFile& file : job().claimed.all()) {
    if (file.region->grant_of(process)) return true;
  }
  return false;
}

}  // namespace

bool regions_need_watching() { return job().regions.has_open_recalls; }

void watch_regions() {
  const JobLock lock;
  if (!job().regions.has_open_recalls.exchange(false)) return;
  job().processes.for_each([](Process& process) REQUIRES_JOB_LOCK {
    if (process.has_recalls && process.real_pid && bind_to_heed(process))
      answer_for_stopped(process);
    // The reminder may have gone to a thread that the mount keeps waiting for this very recall.
    if (process.has_recalls && process.calls_on_mount > 0 && holds_claimed_pages(process))
      remind_every_thread(process.real_pid);
  });
  job().regions.changes.notify();  // so that those who still wait ask again
}

}  // namespace ahead::run

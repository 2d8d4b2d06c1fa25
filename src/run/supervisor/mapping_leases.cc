#include "run/supervisor/mapping_leases.h"

#include <csignal>
#include <filesystem>
#include <set>

#include "run/state/job.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

bool is_stopped(pid_t pid) {
  const auto status = read_file("/proc/" + std::to_string(pid) + "/stat");
  return status && status->substr(status->rfind(')') + 1).starts_with(" T");
}

// Reminders are real-time signals, so a process that is stopped must not be left to collect them.
void remind(Process& process) REQUIRES_JOB_LOCK {
  if (process.real_pid && !process.reminded.exchange(true)) ::kill(process.real_pid, kFreezeSignal);
}

// Each thread then enters the runtime before it can run another instruction of the program.
void remind_every_thread(pid_t pid) {
  std::error_code ignored;
  for (const auto& task :
       std::filesystem::directory_iterator("/proc/" + std::to_string(pid) + "/task", ignored)) {
    siginfo_t info{.si_signo = kFreezeSignal, .si_code = SI_QUEUE};
    sys(SYS_rt_tgsigqueueinfo, pid, std::stoi(task.path().filename()), kFreezeSignal, &info);
  }
}

// Ctrl-Z has stopped the holder, so its stores are written for it. Only once they are saved, and no
// rollback can bring the holder back to a time before, may others have the file.
void revoke_from_stopped(Process& holder) REQUIRES_JOB_LOCK {
  Journal& journal = job().journal;
  const auto for_each_lease = [&](auto visit) REQUIRES_JOB_LOCK {
    for (MappingLease& lease : job().leases.all()) {
      if (lease.holder == &holder && lease.is_held()) visit(lease);
    }
  };
  const auto is_all_saved = [&]() REQUIRES_JOB_LOCK {
    holder.expire_checkpoint();
    if (holder.speculative()) return false;
    for_each_lease([](MappingLease& lease) REQUIRES_JOB_LOCK {
      for (size_t at = 0; (at = lease.next_dirty_page(at)) < lease.length; at += kPage)
        lease.write_page(at);
    });
    return holder.horizon <= journal.released;
  };
  if (!is_all_saved()) return journal.ask_to_close_batch(Journal::Urgency::urgent);
  for_each_lease([](MappingLease& lease) { lease.is_breaking = true; });
  remind_every_thread(holder.real_pid);
  // It may have been continued, and have stored more, before the reminders were in place.
  if (is_stopped(holder.real_pid) && is_all_saved())
    for_each_lease([](MappingLease& lease) REQUIRES_JOB_LOCK { job().leases.revoke(lease); });
}

}  // namespace

void break_wanted_leases() {
  const JobLock lock;
  std::set<Process*> holders;
  for (MappingLease& lease : job().leases.all()) {
    if (!lease.is_held() || !lease.holder->real_pid) continue;
    if (!lease.is_breaking && job().leases.is_wanted_outside(lease)) lease.is_breaking = true;
    if (lease.is_breaking) holders.insert(lease.holder);
  }
  for (Process* holder : holders) {
    if (is_stopped(holder->real_pid)) {
      revoke_from_stopped(*holder);
    } else {
      remind(*holder);
    }
  }
  if (!job().leases.has_breaking_copies.exchange(false)) return;
  job().processes.for_each([](Process& holder) REQUIRES_JOB_LOCK {
    if (holder.copies != Process::Copies::breaking) return;
    job().leases.has_breaking_copies = true;
    if (!holder.real_pid) {
      holder.copies = Process::Copies::current;
    } else if (is_stopped(holder.real_pid)) {
      remind_every_thread(holder.real_pid);
      if (is_stopped(holder.real_pid)) holder.copies = Process::Copies::revoked;
    } else {
      return remind(holder);
    }
    job().journal.progress.notify();
  });
}

void remind_busy_processes() {
  if (!job().leases.any() && !job().has_shared_copies) return;
  const JobLock lock;
  for (MappingLease& lease : job().leases.all()) {
    if (lease.is_held() && !lease.was_written.exchange(false) && !lease.holder->asleep)
      remind(*lease.holder);
  }
  if (!job().has_shared_copies) return;
  job().unseen_writes++;  // others may have changed the files, so each copy is compared again
  job().processes.for_each([](Process& process) REQUIRES_JOB_LOCK {
    if (process.has_shared_copies && !process.asleep) remind(process);
  });
}

}  // namespace ahead::run

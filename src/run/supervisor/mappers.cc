#include "run/supervisor/mappers.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <thread>

#include "base/fd.h"
#include "base/log.h"
#include "run/state/mount_errors.h"
#include "run/supervisor/output/worker.h"
#include "run/supervisor/start/notice.h"
#include "run/supervisor/start/region.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

// Returns 0 once all that this mount has taken for the file has been judged, or else why some of it
// may be lost.
int await_saving(Ino ino, uint32_t mount) {
  const std::string folder = concat(job().settings.mount.text(), "/", kByInodeFolder);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    const bool may_be_unsaved = lease_table().unsaved.might_have(ino);
    if (!is_serving(mount)) return ENOTCONN;
    if (!may_be_unsaved) return 0;
    const Result<Fd> file =
        open_file(concat(folder, "/", static_cast<uint64_t>(ino)), O_RDONLY | kKeepsLocks);
    if (!file) continue;
    const int error = ::fsync(file->get()) < 0 ? errno : 0;
    return is_daemons_end(-error) ? ENOTCONN : error;
  }
}

// Why the process cannot outlast the present mount.
MountLoss loss_of(const Process& process) REQUIRES_JOB_LOCK {
  if (process.state != Process::State::running) return MountLoss::none;
  if (process.mount_of_stores != Process::kNoMount) return MountLoss::stores;
  for (const Hold& hold : process.holds) {
    if (hold.description->is_bound_on_share) return MountLoss::socket;
  }
  return MountLoss::none;
}

std::string news_of(const Process& killed, MountLoss loss) {
  return concat(describe(loss), ", so process ", killed.pid, " is killed");
}

void remind_if_mapper(Process& process) REQUIRES_JOB_LOCK {
  for (const Hold& hold : process.holds) {
    if (hold.description->mapped == Ino::none || process.is_outside) continue;
    process.has_recalls = true;
    return remind(process);
  }
}

}  // namespace

void follow_stores_of(const Process& killed) {
  if (killed.ended_for != MountLoss::none) tell_user_in_passing(news_of(killed, killed.ended_for));
  // For a mount that is known to be dead, see Regions::leave().
  const uint32_t mount = killed.mount_of_stores;
  if (mount == Process::kNoMount || has_ended(mount)) return;
  std::vector<Ino> files;
  for (const Hold& hold : killed.holds) {
    const Ino ino = hold.description->mapped;
    if (ino != Ino::none && job().stored_files.filter.might_have(ino)) files.push_back(ino);
  }
  job().lost_stores.hear();
  job().lost_stores.killed_mappers++;
  const bool has_started = try_to_start_thread([files, mount, group = killed.group] {
    for (const Ino ino : files) {
      const int error = await_saving(ino, mount);
      const JobLock lock;
      if (error == ENOTCONN) {
        job().lost_stores.add_for_ended_mount(ino, group);
      } else if (error != 0) {
        job().lost_stores.add({ino, error, true});
      }
    }
    const JobLock lock;
    job().lost_stores.hear();
    job().lost_stores.killed_mappers--;
    job().journal.progress.notify();
  });
  if (!has_started) abandon_job(kCannotStartThread);
}

void note_end_of_mount(bool has_saved_all) {
  std::vector<std::string> news;
  {
    const JobLock lock;
    const uint32_t mount = present_mount();
    if (has_ended(mount)) return;
    if (!has_saved_all) job().daemon.last_crashed_mount = mount + 1;
    job().daemon.ended_mounts = mount + 1;
    job().processes.for_each([&](Process& process) REQUIRES_JOB_LOCK {
      const MountLoss loss = loss_of(process);
      if (loss == MountLoss::none) return remind_if_mapper(process);
      if (!job().settings.is_shell || &process == job().first_process) abandon_job(describe(loss));
      news.push_back(news_of(process, loss));
      // Its siblings must not have to wait for its death to find that out.
      if (loss == MountLoss::stores)
        job().lost_stores.add_for_ended_mount(Ino::none, process.group);
      process.send(SIGKILL);
    });
    job().journal.progress.notify();
  }
  for (const std::string& line : news) tell_user_in_passing(line);
}

}  // namespace ahead::run

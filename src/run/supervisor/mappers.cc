#include "run/supervisor/mappers.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <thread>

#include "base/fd.h"
#include "base/log.h"
#include "run/supervisor/output/worker.h"
#include "run/supervisor/start/region.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {
namespace {

// Returns 0 once all that this mount has taken for the file has been judged, or else why some of it
// may be lost.
int await_saving(Ino ino, dev_t mount) {
  const std::string folder = concat(job().settings.mount.text(), "/", kByInodeFolder);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    const bool may_be_unsaved = lease_table().unsaved.might_have(ino);
    // The daemon answers for that folder by itself, and only a living one gives EIO on the way.
    if (struct stat status;
        ::stat(folder.c_str(), &status) < 0 ? errno != EIO : status.st_dev != mount)
      return ENOTCONN;
    if (!may_be_unsaved) return 0;
    const Result<Fd> file =
        open_file(concat(folder, "/", static_cast<uint64_t>(ino)), O_RDONLY | kKeepsLocks);
    if (file) return ::fsync(file->get()) < 0 ? errno : 0;
  }
}

}  // namespace

void follow_stores_of(const Process& killed) {
  // For a mount that is known to be dead, see Regions::leave().
  if (killed.mount_of_stores != job().daemon.mounts || job().daemon.is_away) return;
  std::vector<Ino> files;
  for (const Hold& hold : killed.holds) {
    const Ino ino = hold.description->mapped;
    if (ino != Ino::none && job().stored_files.filter.might_have(ino)) files.push_back(ino);
  }
  job().lost_stores.hear();
  job().lost_stores.killed_mappers++;
  const bool has_started = try_to_start_thread([files, mount = dev_t{job().settings.device}] {
    for (const Ino ino : files) {
      const int error = await_saving(ino, mount);
      if (const JobLock lock; error != 0) job().lost_stores.add({ino, error, true});
    }
    const JobLock lock;
    job().lost_stores.hear();
    job().lost_stores.killed_mappers--;
    job().journal.progress.notify();
  });
  if (!has_started) abandon_job(kCannotStartThread);
}

void remind_mappers() {
  job().processes.for_each([](Process& process) REQUIRES_JOB_LOCK {
    for (const Hold& hold : process.holds) {
      if (hold.description->mapped == Ino::none || process.is_outside) continue;
      process.has_recalls = true;
      return remind(process);
    }
  });
  job().journal.progress.notify();
}

bool have_mappers_moved() {
  bool have_all = true;
  job().processes.for_each([&](Process& process) REQUIRES_JOB_LOCK {
    const bool has_moved = process.mount_of_stores >= job().daemon.mounts;
    if (has_moved && std::exchange(process.is_woken_to_move, false) && process.stops_again)
      process.send(SIGSTOP);
    if (process.state != Process::State::running || process.is_outside || has_moved) return;
    have_all = false;
    // It sleeps until that child has found its program, for which the child needs the daemon.
    for (const Process& child : process.children) {
      if (child.spawning && child.waiting_for)
        abandon_job("the client daemon has stopped while a mapper was starting a program");
    }
    if (process.is_stopped && !std::exchange(process.stops_again, true)) {
      process.is_woken_to_move = process.told_of_continue = true;
      process.send(SIGCONT);
    }
  });
  return have_all;
}

}  // namespace ahead::run

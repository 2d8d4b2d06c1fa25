#include "run/supervisor/mount_writers.h"

#include "base/log.h"
#include "run/supervisor/output/worker.h"
#include "run/supervisor/start/region.h"
#include "wire/local/writer_file.h"

namespace ahead::run {
namespace {

using RealFile = MountWriters::RealFile;

// It is out of reach if its daemon is away, or another mount covers this one and we have no `root`.
RealFile open_real_file(ShareMount::Id id, const Fd& root, Fd& file) {
  const ShareMount& mount = job().mounts[id];
  const int start = root ? root.get() : AT_FDCWD;
  std::string path(root ? "." : mount.point);
  struct statx top;
  if (::statx(start, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, STATX_TYPE | STATX_MNT_ID,
              &top) < 0 ||
      device_number(top.stx_dev_major, top.stx_dev_minor) != job().settings.device)
    return RealFile::out_of_reach;
  // After a restart of the daemon, no process may have read the new mount's id yet.
  const bool is_covered = id == ShareMount::Id{} && !root
                              ? job().mounts.cover != ShareMounts::Cover::none
                              : top.stx_mnt_id != mount.kernel_id;
  if (is_covered) return RealFile::out_of_reach;
  // A bind mount of a single file has no room for a hidden one, so that file itself is opened.
  if (S_ISDIR(top.stx_mode)) path += concat("/", kWriterFolder, ::getpid(), "/", kWriterFile);
  const int opened = ::openat(start, path.c_str(), O_WRONLY | O_CLOEXEC);
  if (opened < 0) return errno == EROFS ? RealFile::read_only : RealFile::out_of_reach;
  file = Fd(opened);
  return RealFile::open;
}

void finish_opening(ShareMount::Id mount, RealFile outcome, Fd& file) REQUIRES_JOB_LOCK {
  MountWriters::Entry& entry = job().mount_writers[mount];
  // It is no longer needed, or has been asked for again since.
  if (entry.real_file != RealFile::opening) return;
  entry.real_file = outcome;
  file = Fd(entry.writers->kernel_fd.exchange(file.release()));
  entry.writers->count_kernel_fd();
  job().sinks.arrivals.notify();
}

}  // namespace

void open_wanted_writer_files(const Fd& main_root) {
  if (!job().mount_writers.is_any_wanted) return;
  static Worker& opener = *new Worker(Worker::Start::later);
  const bool has_thread = opener.try_to_start();
  const JobLock lock;
  job().mount_writers.is_any_wanted = false;
  for (size_t i = 0; i < job().mounts.all().size(); i++) {
    const auto mount = static_cast<ShareMount::Id>(i);
    RealFile& state = job().mount_writers[mount].real_file;
    if (state != RealFile::wanted) continue;
    state = has_thread ? RealFile::opening : RealFile::out_of_reach;
    if (!has_thread) continue;
    // A copy, since we may have gone over to another daemon by the time that it is used.
    const auto root = std::make_shared<Fd>();
    if (mount == ShareMount::Id{} && job().mounts.cover != ShareMounts::Cover::none)
      *root = Fd(::fcntl(main_root.get(), F_DUPFD_CLOEXEC, 0));
    opener.post([mount, root] {
      Fd file;  // closed without the lock
      const RealFile outcome = open_real_file(mount, std::exchange(*root, {}), file);
      const JobLock again;
      finish_opening(mount, outcome, file);
    });
  }
}

void close_unused_writer_files(Position confirmed) {
  for (;;) {
    Fd unused;  // closed without the lock, since that may wait for the daemon
    const JobLock lock;
    unused = Fd(job().mount_writers.take_unused_file(confirmed));
    if (!unused) return;
  }
}

// Bind mounts stay with the dead daemon, so only mount 0 has a successor.
void reopen_writer_file() {
  const JobLock lock;
  if (MountWriters::Entry& main = job().mount_writers[{}]; main.writers)
    job().mount_writers.ask_for_real_file(main);
}

}  // namespace ahead::run

#include "run/supervisor/mount_writers.h"

#include "base/fd.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {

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
  if (const JobLock lock; !job().mount_writers.of({})) return;
  const long opened = open_writer_file(job().mounts[{}], std::nullopt);
  if (opened < 0) return;
  Fd file(static_cast<int>(opened));
  const JobLock lock;
  if (Description* writers = job().mount_writers.of({})) {
    file = Fd(writers->kernel_fd.exchange(file.release()));
    writers->count_kernel_fd();
  }
}

}  // namespace ahead::run

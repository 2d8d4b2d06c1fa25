#include "run/state/mount_errors.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "wire/protocol/by_inode.h"

namespace ahead::run {

const char* describe(MountLoss loss) {
  switch (loss) {
    case MountLoss::stores:
      return "the client daemon has stopped, and stores to a mapped file may have gone with it";
    case MountLoss::socket:
      return "the client daemon has stopped, and a socket that was bound on the share has gone "
             "with it";
    case MountLoss::mapping:
      return "cannot map a file of the share on the new client daemon's mount";
    default:
      return "the client daemon has stopped or has lost its servers during a change through the "
             "mount, and it is not known whether that was saved";
  }
}

// The daemon answers for that folder by itself, and only a living one gives EIO on the way to it.
[[gnu::noinline]] bool is_serving(uint32_t mount) {
  Path path;
  path.assign(job().settings.mount.text());
  path.append("/"), path.append(kByInodeFolder);
  struct stat status {};
  const long result = sys(SYS_stat, path.c_str(), &status);
  const bool answers = result < 0 ? result == -EIO : status.st_dev == job().settings.device;
  return answers && !has_ended(mount) && !lease_table().has_stopped;
}

MountFailure diagnose(uint32_t mount, long result, bool may_be_foreign) {
  if (result == -EIO) return MountFailure::given_up;
  if (result != -ENOTCONN && result != -ECONNABORTED) return MountFailure::none;
  constexpr timespec kPause = to_span(10 * kMillisecond);
  // A daemon that serves for this long is not stopping, so the error is another file system's.
  const Time deadline = read_clock() + 30 * kSecond;
  for (uint32_t present; !has_ended(present = present_mount()); sys(SYS_nanosleep, &kPause, 0)) {
    if (!is_serving(present)) continue;
    if (present != mount) break;
    if (may_be_foreign || read_clock() > deadline) return MountFailure::none;
  }
  return mount < job().daemon.last_crashed_mount ? MountFailure::crashed : MountFailure::stopped;
}

}  // namespace ahead::run

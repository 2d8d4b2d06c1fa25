#include "run/state/mount_writers.h"

#include <charconv>

#include "run/state/job.h"
#include "wire/local/writer_file.h"

namespace ahead::run {

bool MountWriters::has_real_file(ShareMount::Id mount) const {
  return of(mount) && of(mount)->is_counted;
}

bool MountWriters::lists(const Description& description) const {
  return description.role == Description::Role::mount_writers &&
         of(description.written_mount) == &description;
}

Description& MountWriters::join(ShareMount::Id mount, Process& actor, Process& holder) {
  Description*& writers = by_mount_[static_cast<size_t>(mount)];
  if (!writers) {
    writers = &Description::open(actor, holder, {});
    writers->role = Description::Role::mount_writers;
    writers->written_mount = mount;
  } else if (!writers->is_held_by(holder)) {
    writers->hold(actor, holder);
  }
  return *writers;
}

int MountWriters::take_unused_file(Position confirmed) {
  for (Description*& writers : std::span(by_mount_, job().mounts.all().size())) {
    if (!writers || writers->holders > 0 || writers->last_use > confirmed) continue;
    if (const int fd = std::exchange(writers, nullptr)->kernel_fd.exchange(-1); fd >= 0) return fd;
  }
  return -1;
}

[[gnu::noinline]] long open_writer_file(const ShareMount& mount,
                                        std::optional<uint64_t> kernel_id) {
  Path path;
  path.assign(mount.point);
  struct statx top;
  const long found = sys(SYS_statx, AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT,
                         STATX_TYPE | STATX_MNT_ID, &top);
  if (found < 0) return found;
  if (device_number(top.stx_dev_major, top.stx_dev_minor) != job().settings.device ||
      top.stx_mnt_id != kernel_id.value_or(top.stx_mnt_id))
    return -EXDEV;
  // A bind mount of a single file has no room for a hidden one, so that file itself is opened.
  if (S_ISDIR(top.stx_mode)) {
    char suffix[16];
    char* const end = std::to_chars(suffix, std::end(suffix), job().settings.supervisor).ptr;
    for (const std::string_view part : {{"/"}, kWriterFolder, {suffix, end}, {"/"}, kWriterFile}) {
      if (!path.append(part)) return -ENAMETOOLONG;
    }
  }
  return sys(SYS_open, path.c_str(), O_WRONLY | O_CLOEXEC);
}

}  // namespace ahead::run

#include "run/runtime/syscalls/hand_over.h"

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/mm/leases.h"
#include "run/runtime/syscalls/epoll.h"
#include "run/runtime/syscalls/local_locks.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/vfs/listing.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

constexpr char kReason[] = "a file that is shared with a process outside the job";

bool may_own_locks(const Description& description) REQUIRES_JOB_LOCK {
  if (description.locked == Ino::none) return false;
  const bool is_unlocked = description.unlocked_at != 0 &&
                           description.unlocked_at <= job().journal.released &&
                           !job().locks.has_undone_any_of(description.opened_at);
  return description.locks[false].taken || !is_unlocked;
}

// Whether it owns a lock, or its closing would end a process's.
bool bears_on_locks(const Descriptor& file) REQUIRES_JOB_LOCK {
  bool locked = may_own_locks(*file.shared);
  job().processes.for_each([&](const Process& process) {
    for (const Hold& hold : process.holds) {
      const Description& held = *hold.description;
      locked |= held.role == Description::Role::process_locks && held.locked == file.ino;
    }
  });
  return locked;
}

// A file whose creation was held is open both ways, whatever the program asked for. It is opened
// anew, unless the supervisor already has that description or a lock may depend on it.
long copy_local_descriptor(int fd) {
  const Descriptor& file = descriptor(fd);
  const bool is_too_open =
      (file.flags() & O_ACCMODE) != O_RDWR && (sys(SYS_fcntl, fd, F_GETFL) & O_ACCMODE) == O_RDWR;
  const bool is_needed =
      file.shared->kernel_fd >= 0 || owns_locks(file) || job().local.has_kernel_locks;
  if (is_too_open && !is_needed) {
    Path link;
    set_path_by_descriptor(link, fd);
    const long anew = sys(SYS_open, link.c_str(), file.flags() & (O_ACCMODE | O_SYNC));
    if (anew >= 0) return anew;
  }
  return sys(SYS_fcntl, fd, F_DUPFD, 0);
}

// Returns a new descriptor of the kernel's for the file, with its flags and at this offset.
long open_for_real(int fd, uint64_t offset, int extra_flags) {
  const Descriptor& file = descriptor(fd);
  Path path;
  if (file.kind == Kind::share) set_path_by_inode(path, file.ino);
  const MayWaitOnMount waiting;
  const long real = open_own([&] {
    return file.kind == Kind::share ? sys(SYS_open, path.c_str(), file.flags() | extra_flags)
                                    : copy_local_descriptor(fd);
  });
  AHEAD_PASS(real);
  sys(SYS_fcntl, real, F_SETFL, file.flags());
  const bool is_at_end = offset == Description::kEndLost;
  sys(SYS_lseek, real, is_at_end ? 0 : offset, is_at_end ? SEEK_END : SEEK_SET);
  return real;
}

// Puts `real` behind the descriptor. A local file usually is that very description already, and
// closing it would end the process's fcntl locks.
void replace(int fd, long real) {
  const Descriptor& file = descriptor(fd);
  if (file.kind == Kind::local && file.locked_below > 0) return;
  replace_descriptor(fd, real, file.cloexec);
}

// Opened by number, it would have the folder of all numbers for its "..".
long open_folder_by_path(const Descriptor& folder, const Path& path) {
  const MayWaitOnMount waiting;
  const long real = open_own(path.c_str(), folder.flags() | O_DIRECTORY);
  struct stat status;
  if (real < 0 ||
      (stat_without_asking(static_cast<int>(real), status) == 0 &&
       FileId::of(status) == FileId{job().settings.device, static_cast<uint64_t>(folder.ino)}))
    return real;
  close_own(real);
  return -ENOENT;
}

long give_separate_description(int fd, int extra_flags) {
  const Descriptor& file = descriptor(fd);
  uint64_t offset = 0;
  if (!file.is_folder) AHEAD_PASS(current_offset(fd, offset));
  Path path;
  path.assign("");
  long named = -ENOENT;
  if (file.is_folder && file.kind == Kind::share)
    named = append_path_of({.ino = file.ino, .mount = file.mount}, path);
  if (named == kRestart) return named;
  AHEAD_PASS(wait_until_files_committed(kReason));
  if (descriptor(fd).kind != Kind::share) return 0;
  // The kernel has a folder's flock too, on the description that the supervisor has been lent.
  const bool is_lent = file.is_folder && file.shared && file.shared->is_lent;
  const long by_path = is_lent     ? fetch_description(*file.shared)
                       : named < 0 ? named
                                   : open_folder_by_path(file, path);
  if (by_path == kRestart) return kRestart;
  const OwnedFd real(by_path >= 0 ? by_path : open_for_real(fd, offset, extra_flags));
  AHEAD_PASS(real.get());
  for (int other = 0; other < program().descriptor_end; other++) {
    if (descriptor(other).shared == descriptor(fd).shared) replace(other, real.get());
  }
  return 0;
}

// Step 2. The description is frozen, and nothing that was done to it can be undone any more.
long give_to_supervisor(int fd, Description& description, int extra_flags) {
  const uint64_t offset = description.state.offset;
  const OwnedFd real(open_for_real(
      fd, offset == Description::kAtEnd ? description.appended.end : offset, extra_flags));
  AHEAD_PASS(real.get());
  if (description.kernel_fd >= 0) return 0;  // the supervisor opened it in the first place
  return retry_on_restart([&] {
    return deliver_to_supervisor({.kept_for = &description}, static_cast<int>(real.get()));
  });
}

long hand_over_file(int fd, int extra_flags) {
  Descriptor& file = descriptor(fd);
  AHEAD_PASS(replace_stand_in(fd));
  AHEAD_PASS(leave_unlocking_to_kernel(fd));
  AHEAD_PASS(before_kernel_uses(file, true));
  // First, so that no rollback takes back the wish to hand it over while it is frozen.
  AHEAD_PASS(wait_until_files_committed(kReason));
  Position frozen_at = 0;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    share_description(file);
    AHEAD_PASS(require_offset(*file.shared));
    const bool stays = file.is_folder || file.flags() & O_PATH ||
                       (file.kind == Kind::share && bears_on_locks(file));
    if (stays) return 0;
    // From now on it can be locked in the kernel, even if it lies in a folder of the job's own.
    if (file.kind == Kind::local) job().local.exposures.note_file(file.id, true);
    if (!file.shared->is_counted) AHEAD_PASS(admit_supervisor_file());
    file.shared->count_kernel_fd();
    file.shared->frozen_by = process().pid;
    frozen_at = file.shared->last_use;
    return 0;
  }));
  if (frozen_at == 0) return give_separate_description(fd, extra_flags);

  Description& description = *file.shared;
  retry_on_restart([&] { return leave_unlocking_to_kernel(fd); });  // it may have been locked since
  retry_on_restart([&] { return wait_until_committed(kReason, frozen_at); });
  const long result = give_to_supervisor(fd, description, extra_flags);
  const JobLock lock;
  description.frozen_by = 0;
  description.is_kernel_file = result == 0;
  job().handed_over_files++;
  job().journal.progress.notify();
  return result;
}

Descriptor as_inherited(const Descriptor& file) {
  const FileId on_share{job().settings.device, static_cast<uint64_t>(file.ino)};
  return {.kind = Kind::inherited,
          .cloexec = file.cloexec,
          .awaits_name = file.awaits_name,
          // For a file of the share, see may_hold_for_handed_over().
          .holds_output = file.kind != Kind::share,
          .stream_type = S_IFREG,
          .own = {.flags = file.flags()},
          .description = file.shared->opened_at,
          .id = file.kind == Kind::share ? on_share : file.id};
}

}  // namespace

long hand_over_descriptor(int fd, Recipient recipient) {
  notice_handed_over_files();
  AHEAD_PASS(hand_over_epoll(fd));
  if (descriptor(fd).kind == Kind::pipe) return make_pipe_real(fd);
  // A process of this job that receives the file cannot tell that it is on the share. With O_SYNC
  // none of its writes lingers in the mount, where the job would miss it when it reads by name.
  if (is_file(fd)) AHEAD_PASS(hand_over_file(fd, recipient == Recipient::anybody ? O_SYNC : 0));
  notice_handed_over_files();
  return 0;
}

bool may_hold_for_handed_over(int fd) {
  const JobLock lock;
  const Ino ino{descriptor(fd).id.inode};
  job().has_output_on_share = true;
  return program().descriptors[fd].holds_output = job().overlay.keep_on_mount_if_spare(ino);
}

bool has_become_kernels(const Description& description) {
  if (!description.is_kernel_file) return false;
  const JobLock lock;  // whoever has made it so may still have the lock, and be killed with it
  return description.is_kernel_file;
}

void adopt_handed_over_files() {
  Program& mine = program();
  mine.handed_over_files_noticed = job().handed_over_files;
  for (int fd = 0; fd < mine.descriptor_end; fd++) {
    const Descriptor& file = descriptor(fd);
    if (!is_file(fd) || !file.shared || !has_become_kernels(*file.shared)) continue;
    const OwnedFd real(retry_on_restart([&] { return fetch_description(*file.shared); }));
    if (real.get() < 0) {
      // Calls on this file fail with EMFILE, until one can fetch it.
      mine.handed_over_files_noticed = kCouldNotAdopt;
      return;
    }
    replace(fd, real.get());
    mine.touches_outside = true;
    forget(fd, as_inherited(file));
  }
}

}  // namespace ahead::run

#include "run/runtime/syscalls/hand_over.h"

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/syscalls/early_input.h"
#include "run/runtime/syscalls/epoll.h"
#include "run/runtime/syscalls/inherited_calls.h"
#include "run/runtime/syscalls/local_locks.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/own_connections.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/listing.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {
namespace {

using Kind = Descriptor::Kind;

constexpr char kReason[] = "a file that is shared with a process outside the job";

// A local file whose creation was held is open both ways, whatever the program asked for. It is
// opened anew, unless the supervisor already has that description or a lock may depend on it.
long open_local_anew(int fd) {
  const Descriptor& file = descriptor(fd);
  const bool is_too_open =
      (file.flags() & O_ACCMODE) != O_RDWR && (sys(SYS_fcntl, fd, F_GETFL) & O_ACCMODE) == O_RDWR;
  const bool is_needed =
      file.shared->kernel_fd >= 0 || owns_locks(file) || job().local.has_kernel_locks;
  if (!is_too_open || is_needed) return -ENOENT;
  Path link;
  set_path_by_descriptor(link, fd);
  return open_own(link.c_str(), file.flags() & (O_ACCMODE | O_SYNC));
}

long open_by_number(const Descriptor& file, int extra_flags) {
  Path path;
  set_path_by_inode(path, file.ino);
  const MayWaitOnMount waiting;
  return open_own(path.c_str(), file.flags() | extra_flags);
}

// Opened by number, it would have the folder of all numbers for its "..".
long open_folder_by_path(const Descriptor& folder, const Path& path) {
  AHEAD_PASS(await_daemon());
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

// Returns a new descriptor of the kernel's for a file or folder of the share, once the mount shows
// it as the job has seen it.
long open_on_mount(int fd, int extra_flags) {
  const Descriptor& file = descriptor(fd);
  Path path;
  path.assign("");
  const long named =
      file.is_folder ? append_path_of({.ino = file.ino, .mount = file.mount}, path) : -ENOENT;
  if (named == kRestart) return named;
  AHEAD_PASS(wait_until_files_committed(kReason));
  // The kernel has a folder's flock too, on the description that the supervisor has been lent.
  const long by_path = file.shared->is_lent ? fetch_description(*file.shared)
                       : named < 0          ? named
                                            : open_folder_by_path(file, path);
  return by_path >= 0 || by_path == kRestart ? by_path : open_by_number(file, extra_flags);
}

bool stays_with_job(const Descriptor& file) REQUIRES_JOB_LOCK {
  return file.flags() & O_PATH || (file.is_folder && file.kind == Kind::local);
}

// Step 1. `real` is for the kernel. Sets `stays` instead, if the kernel has nothing to keep.
long freeze(Descriptor& file, int real, bool& stays) REQUIRES_JOB_LOCK {
  Description& description = *file.shared;
  AHEAD_PASS(require_offset(description));
  if ((stays = stays_with_job(file))) return 0;
  if (!description.is_counted) AHEAD_PASS(admit_supervisor_file());
  if (send_to_supervisor({.handed_over = &description}, real) < 0)
    return need_progress("too many local files with held changes");
  job().wakeups.supervisor = true;
  description.count_kernel_fd();
  description.frozen_after = description.last_use;
  if (description.last_use > job().journal.released)
    job().journal.ask_to_close_batch(Journal::Urgency::urgent);
  if (file.kind == Kind::share) {
    // An outsider may lock it unseen, and what follows its last close must find the lock free.
    description.has_kernel_lock = description.has_public_lock = true;
    description.on_mount = file.ino;
  } else {
    description.has_kernel_lock |= owns_locks(file);
    // From now on it can be locked in the kernel, even if it lies in a folder of the job's own.
    job().local.exposures.note_file(file.id, true);
  }
  return 0;
}

long hand_over_file(int fd, int extra_flags) {
  Descriptor& file = descriptor(fd);
  if (file.has_kernels_offset) return 0;
  AHEAD_PASS(replace_stand_in(fd));
  AHEAD_PASS(leave_unlocking_to_kernel(fd));
  AHEAD_PASS(before_kernel_uses(file, true));
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
    share_description(file);
    return require_offset(*file.shared);
  }));
  const bool is_local = file.kind == Kind::local;
  if (is_local) AHEAD_PASS(wait_until_files_committed(kReason));
  OwnedFd opened(is_local ? open_local_anew(fd) : open_on_mount(fd, extra_flags));
  if (!is_local) AHEAD_PASS(opened.get());
  const int real = opened.get() < 0 ? fd : static_cast<int>(opened.get());
  bool stays = false;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK { return freeze(file, real, stays); }));
  for (int other = 0; stays && real != fd && other < program().descriptor_end; other++) {
    if (descriptor(other).shared == file.shared)
      replace_descriptor(other, real, descriptor(other).cloexec);
  }
  opened.reset(-1);
  return with_job_lock(
      [&]() REQUIRES_JOB_LOCK { return file.shared->frozen_after ? need_progress(kReason) : 0; });
}

Descriptor as_inherited(const Descriptor& file) {
  const FileId on_share = job().settings.id_on_share(file.ino);
  return {.kind = Kind::inherited,
          .cloexec = file.cloexec,
          .awaits_name = file.awaits_name,
          // For a file of the share, see may_hold_for_handed_over().
          .holds_output = file.kind != Kind::share,
          .stream_type = S_IFREG,
          .mount = file.mount,
          .locked_below = file.locked_below,
          // Its holders are still counted, so that its last close is known.
          .shared = file.kind == Kind::share ? file.shared : nullptr,
          .own = {.flags = file.flags()},
          .description = file.shared->opened_at,
          .id = file.kind == Kind::share ? on_share : file.id};
}

}  // namespace

long hand_over_descriptor(int fd, Recipient recipient) {
  if (descriptor(fd).zone == Zone::temporary) AHEAD_PASS(open_temp_folder());
  notice_handed_over_files();
  AHEAD_PASS(hand_over_epoll(fd));
  limit_socket(fd, TcpSocket::Freedom::none);
  AHEAD_PASS(await_true_input(fd));
  AHEAD_PASS(stop_relaying_if_handed_over(fd));
  const bool was_channel = descriptor(fd).kind == Kind::pipe;
  if (was_channel) AHEAD_PASS(make_pipe_real(fd));
  require_whole_queue_in_kernel(fd);
  if (was_channel) return 0;
  // A process of this job that receives the file cannot tell that it is on the share. With O_SYNC
  // none of its writes lingers in the mount, where the job would miss it when it reads by name.
  if (is_file(fd)) AHEAD_PASS(hand_over_file(fd, recipient == Recipient::anybody ? O_SYNC : 0));
  notice_handed_over_files();
  return revive_inherited_log(fd);
}

long give_offset_to_kernel(int fd) {
  if (!is_file(fd) || !descriptor(fd).shared || descriptor(fd).is_folder) return 0;
  return hand_over_descriptor(fd, Recipient::plain_program) ?: is_file(fd) ? 0 : kRestart;
}

void adopt_if_file(int fd, bool cloexec) {
  struct stat status;
  if (fd >= kMaxDescriptors || stat_without_asking(fd, status) < 0 || !S_ISREG(status.st_mode))
    return;
  Descriptor received{.kind = Kind::inherited,
                      .cloexec = cloexec,
                      .stream_type = S_IFREG,
                      .own = {.flags = static_cast<int>(sys(SYS_fcntl, fd, F_GETFL))},
                      .id = FileId::of(status)};
  if (job().settings.is_on_share(received.id))
    received.id = job().settings.id_on_share(Ino{status.st_ino});
  received.description = number_description(fd, received.id);
  OwnedFd real(fd);
  install(real, received);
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
    Descriptor& file = descriptor(fd);
    if (!is_file(fd) || file.has_kernels_offset || !file.shared ||
        !has_become_kernels(*file.shared))
      continue;
    // Such a local file is that very description already.
    if (file.kind == Kind::share || !has_kernel_locks_on(file.id)) {
      const OwnedFd real(retry_on_restart([&] { return fetch_description(*file.shared); }));
      if (real.get() < 0) {
        // Calls on this file fail with EMFILE, until one can fetch it.
        mine.handed_over_files_noticed = kCouldNotAdopt;
        return;
      }
      replace_descriptor(fd, real.get(), file.cloexec);
    }
    mine.touches_outside = true;
    if (file.is_folder) {
      file.has_kernels_offset = true;
    } else if (file.kind == Kind::share) {
      file = as_inherited(file);
    } else {
      forget(fd, as_inherited(file));
    }
  }
}

}  // namespace ahead::run

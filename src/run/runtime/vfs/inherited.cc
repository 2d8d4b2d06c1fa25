#include "run/runtime/vfs/inherited.h"

#include <asm/termbits.h>
#include <linux/kcmp.h>
#include <sys/ioctl.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/facts.h"
#include "run/runtime/vfs/held.h"
#include "run/runtime/vfs/mutate.h"
#include "run/runtime/vfs/path.h"
#include "run/runtime/vfs/streams.h"
#include "run/state/mount_errors.h"

namespace ahead::run {
namespace {

// Output is held by inode, and one inode can stand for many devices or eventfds.
bool can_hold_output(int fd, const struct stat& status) {
  if (!S_ISCHR(status.st_mode))
    return S_ISREG(status.st_mode) || S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode);
  constexpr dev_t kTerminalMasters = 5 << 8 | 2;
  termios settings;
  return status.st_rdev != kTerminalMasters && sys(SYS_ioctl, fd, TCGETS, &settings) == 0;
}

// The servers judge the job's changes as its user. On a shared host another may have opened the
// descriptor, as in `sudo -u build ahead run make >log`, and only the mount writes as that one.
long require_own_right_to_write(Ino file) {
  Inode inode;
  const long unread = read_unguessed(file, inode);
  if (unread == -ESTALE || unread == -EACCES) return kMustWait;
  AHEAD_PASS(unread);
  const Identity& user = job().settings.user;
  return user.owns(inode) || user.may(W_OK, inode) ? 0 : kMustWait;
}

[[gnu::noinline]] long stat_by_number(Ino file, struct stat& status) {
  Path path;
  set_path_by_inode(path, file);
  return sys(SYS_stat, path.c_str(), &status);
}

}  // namespace

// Where kcmp is forbidden, no two count as the same, which costs only time.
uint64_t number_description(int fd, FileId id) {
  const long me = sys(SYS_getpid);
  for (int other = 0; other < program().descriptor_end; other++) {
    const Descriptor& known = descriptor(other);
    if (known.description && known.id == id && sys(SYS_kcmp, me, me, KCMP_FILE, fd, other) == 0)
      return known.description;
  }
  const JobLock lock;
  return job().journal.tick();
}

void adopt_inherited(int fd, bool is_standard) {
  struct stat status;
  if (stat_without_asking(fd, status) < 0) return;
  Descriptor adopted{.kind = Descriptor::Kind::inherited,
                     .cloexec = (sys(SYS_fcntl, fd, F_GETFD) & FD_CLOEXEC) != 0,
                     .own = {.flags = static_cast<int>(sys(SYS_fcntl, fd, F_GETFL))},
                     .id = FileId::of(status)};
  adopted.holds_output = can_hold_output(fd, status);
  adopted.is_standard = adopted.holds_output && is_standard;
  adopted.stream_type = status.st_mode & S_IFMT;
  adopted.name.links = static_cast<uint32_t>(status.st_nlink);
  if (S_ISREG(status.st_mode)) adopted.description = number_description(fd, adopted.id);
  if (is_inherited_from_share(adopted) && adopted.may_write()) {
    const JobLock lock;
    job().overlay.keep_on_mount(Ino{status.st_ino});
  }
  OwnedFd kept(fd);
  install(kept, adopted);
}

long prepare_append(int fd) {
  const long flags = stream_flags(fd);
  AHEAD_PASS(flags);
  if (!(flags & O_APPEND) || !descriptor(fd).may_write()) return kMustWait;
  AHEAD_PASS(require_own_right_to_write(ino_on_share(descriptor(fd))));
  // What has been written through the mount comes first, whether by the job or by whoever shares
  // the description with it. With nothing unsaved, the fsync asks no server. A new daemon sends
  // what the last has left before it lets a job change the file.
  if (const Position held = job().journal.last_on_mount; held > job().journal.released)
    AHEAD_PASS(wait_until_committed("earlier output to a log on the share", held));
  const MayWaitOnMount waiting;
  sys(SYS_fsync, fd);  // if it fails, it is not for anything that the job has written
  return 0;
}

long append_to_log(int fd, std::span<const char> bytes) {
  const Descriptor& log = descriptor(fd);
  if (log.flags() & O_DSYNC || bytes.empty() || !readable(bytes.data(), bytes.size()))
    return kMustWait;
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(require_known_quota(Ino{log.id.inode}));
    if (!share_has_room()) return kMustWait;
    Sink* sink;
    AHEAD_PASS(find_sink(fd, log.id, sink));
    const Change* last;
    AHEAD_PASS(append_unguarded(Ino{log.id.inode}, bytes, last));
    // Outsiders share the offset, and it matters again if the mode is taken off, as make 4.4 does.
    Output& follower = hold(Output::Action::follow_append, sink);
    follower.appended = last;
    follower.patch = {.verb = Verb::write, .length = bytes.size()};
    job().sinks.apply(follower);
    job().has_output_on_share = program().has_held_output = true;
    return std::ssize(bytes);
  });
}

// Nearly every program asks this of its standard output as it starts, to choose a buffer. The mount
// would ask the servers, so until the job has written there, it gets what the kernel remembers.
// One that it has handed over may have changed by its name without that being noted. And a dead
// mount hears nothing of the job's changes, which go through the new one.
long stat_inherited_from_share(int fd, struct stat& status) {
  if (descriptor(fd).may_write() && descriptor(fd).holds_output && !job().has_output_on_share &&
      !is_daemon_away() && !is_on_former_mount(fd)) {
    AHEAD_PASS(stat_without_asking(fd, status));
    return status.st_dev = descriptor(fd).id.device, 0;
  }
  return catch_up_inherited(fd, status);
}

long catch_up_inherited(int fd, struct stat& status) {
  constexpr const char* kReason = "the status of an inherited file";
  const Journal& journal = job().journal;
  // Another descriptor of the file may have held output, and a lock may be unconfirmed.
  if (descriptor(fd).may_write() || journal.last_on_mount > journal.released ||
      job().locks.may_hold_any())
    AHEAD_PASS(wait_until_committed(kReason, journal.last_on_mount));
  if (job().overlay.might_have(Ino{descriptor(fd).id.inode}))
    AHEAD_PASS(wait_until_files_committed(kReason));
  const MayWaitOnMount waiting;
  const Ino file = ino_on_share(descriptor(fd));
  for (MountRetries retries;; await_mount(file)) {
    const uint32_t mount = present_mount();
    const long result =
        is_on_former_mount(fd) ? stat_by_number(file, status) : sys(SYS_fstat, fd, &status);
    if (!retries.allow(diagnose(mount, result))) return result;
  }
}

void await_mount(Ino file) {
  retry_on_restart(
      [&] { return await_daemon() ?: fetch_fresh({.kind = Miss::Kind::inode, .ino = file}); });
}

}  // namespace ahead::run

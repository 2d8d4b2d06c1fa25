#include <linux/falloc.h>
#include <unistd.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/change.h"
#include "run/runtime/syscalls/file_ops.h"
#include "run/runtime/syscalls/names.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/running_programs.h"

namespace ahead::run {
namespace {

Mutation setting(const Target& target, uint32_t flags) {
  return {.verb = Verb::set_attributes, .flags = flags, .ino = target.inode.ino};
}

// A time too far off to count in nanoseconds becomes the nearest that is not.
Time clamped(const timespec& time) {
  constexpr Time kLimit = INT64_MAX / kSecond - 1;
  return time.tv_nsec == UTIME_NOW
             ? share_time()
             : std::clamp(time.tv_sec, -kLimit, kLimit) * kSecond + time.tv_nsec;
}

// Every local file system keeps such a time as it is.
bool is_holdable(const timespec& time) { return time.tv_sec >= 0 && time.tv_sec <= INT32_MAX; }

Time local_time(const timespec& time) {
  return time.tv_nsec == UTIME_NOW ? read_clock(CLOCK_REALTIME) : to_time(time);
}

}  // namespace

long sys_fchmodat2(int base, const char* path, mode_t mode, int flags) {
  Target target;
  AHEAD_PASS(find(base, path, flags, target));
  if (S_ISLNK(target.in_share ? target.inode.mode : target.status.st_mode)) return -EOPNOTSUPP;
  Mutation chmod = setting(target, Mutation::kSetMode);
  chmod.mode = mode & 07777;
  if (const long held = target.in_share ? kMustWait : hold_attributes(target, chmod);
      held != kMustWait)
    return held;
  return change(chmod, {&target}, "chmod on local disk",
                [&] { return syscall_args(SYS_fchmodat, target.base, target.path, mode); });
}

long sys_fchownat(int base, const char* path, uid_t uid, gid_t gid, int flags) {
  constexpr auto kUnchanged = static_cast<uid_t>(-1);
  Target target;
  AHEAD_PASS(find(base, path, flags, target));
  if (uid == kUnchanged && gid == kUnchanged) return 0;
  const bool same = !target.in_share && (uid == kUnchanged || uid == target.status.st_uid) &&
                    (gid == kUnchanged || gid == target.status.st_gid);
  if (same) {
    Mutation nothing_new = setting(target, Mutation::kSetUid | Mutation::kSetGid);
    nothing_new.uid = target.status.st_uid, nothing_new.gid = target.status.st_gid;
    if (const long held = hold_attributes(target, nothing_new); held != kMustWait) return held;
  }
  Mutation chown = setting(target, (uid == kUnchanged ? 0u : Mutation::kSetUid) |
                                       (gid == kUnchanged ? 0u : Mutation::kSetGid));
  const auto share_uid = uid == kUnchanged ? uid : job().settings.users.to_outside(uid);
  const auto share_gid = gid == kUnchanged ? gid : job().settings.groups.to_outside(gid);
  if (!share_uid || !share_gid) return -EINVAL;
  chown.uid = *share_uid;
  chown.gid = *share_gid;
  return change(chown, {&target}, "chown on local disk", [&] {
    return syscall_args(SYS_fchownat, target.base, target.path, uid, gid, target.at_flags());
  });
}

long sys_utimensat(int base, const char* path, const timespec* times, int flags) {
  constexpr timespec kNow[2] = {{.tv_nsec = UTIME_NOW}, {.tv_nsec = UTIME_NOW}};
  if (!times) times = kNow;
  if (!readable(times, 2)) return -EFAULT;
  for (const timespec& time : std::span(times, 2)) {
    const bool special = time.tv_nsec == UTIME_NOW || time.tv_nsec == UTIME_OMIT;
    if (!special && (time.tv_nsec < 0 || time.tv_nsec >= kSecond)) return -EINVAL;
  }
  if (times[0].tv_nsec == UTIME_OMIT && times[1].tv_nsec == UTIME_OMIT) return 0;
  if (!path && descriptor(base).flags() & O_PATH) return -EBADF;
  Target target;
  AHEAD_PASS(path || base == AT_FDCWD ? find(base, path, flags, target)
                                      : find_descriptor(base, target));
  const bool now = times[0].tv_nsec == UTIME_NOW && times[1].tv_nsec == UTIME_NOW;
  Mutation touch = setting(target, (times[0].tv_nsec == UTIME_OMIT ? 0u : Mutation::kSetAtime) |
                                       (times[1].tv_nsec == UTIME_OMIT ? 0u : Mutation::kSetMtime) |
                                       (now ? Mutation::kTimesAreNow : 0u));
  if (!target.in_share && is_holdable(times[0]) && is_holdable(times[1])) {
    touch.atime = local_time(times[0]), touch.mtime = local_time(times[1]);
    if (const long held = hold_attributes(target, touch); held != kMustWait) return held;
  }
  if (!now) {
    touch.atime = clamped(times[0]);
    touch.mtime = clamped(times[1]);
    if (times[1].tv_nsec == UTIME_NOW) touch.flags |= Mutation::kMtimeIsNow;
  }
  return change(touch, {&target}, "setting times on local disk", [&] {
    return syscall_args(SYS_utimensat, target.base, target.path, times, target.at_flags());
  });
}

long sys_futimesat(int base, const char* path, const timeval* times) {
  if (!times) return sys_utimensat(base, path, nullptr, 0);
  if (!readable(times, 2)) return -EFAULT;
  const timespec finer[2] = {{times[0].tv_sec, times[0].tv_usec * 1000},
                             {times[1].tv_sec, times[1].tv_usec * 1000}};
  return sys_utimensat(base, path, finer, 0);
}

long sys_utime(const char* path, const utimbuf* times) {
  if (!times) return sys_utimensat(AT_FDCWD, path, nullptr, 0);
  if (!readable(times)) return -EFAULT;
  const timespec finer[2] = {{times->actime, 0}, {times->modtime, 0}};
  return sys_utimensat(AT_FDCWD, path, finer, 0);
}

long change_bytes(const SyscallArgs& call, Mutation mutation) {
  const long result = job().overlay.is_paged(mutation.ino) ? kUseMount : mutate(mutation);
  if (result != kUseMount) return result;
  return pass(call, call.number == SYS_truncate ? "p" : "f", "a mapped file");
}

long SeekableOps::truncate(int fd, int64_t size) const {
  const Descriptor& file = descriptor(fd);
  if (file.flags() & O_PATH) return -EBADF;
  if (size < 0 || !file.may_write()) return -EINVAL;
  if (!exceeds_size_limit(size)) return resize(fd, size);
  return pass(syscall_args(SYS_ftruncate, fd, size), "f", "a limit on the size of files");
}

long sys_ftruncate(int fd, int64_t size) { return ops_of(fd).truncate(fd, size); }

long sys_truncate(const char* path, int64_t size) {
  if (size < 0) return -EINVAL;
  Target target;
  AHEAD_PASS(find(AT_FDCWD, path, 0, target));
  if (!S_ISREG(target.in_share ? target.inode.mode : target.status.st_mode))
    return target.is_folder() ? -EISDIR : -EINVAL;
  AHEAD_PASS(refuse_if_running(target));
  const SyscallArgs call = syscall_args(SYS_truncate, path, size);
  if (exceeds_size_limit(size)) return pass(call, "p", "a limit on the size of files");
  if (target.in_share) {
    AHEAD_PASS(require(W_OK, target));
    return change_bytes(
        call,
        {.verb = Verb::resize, .ino = target.inode.ino, .offset = static_cast<uint64_t>(size)});
  }
  // Holding it takes a descriptor, and closing that would end the process's locks on the file.
  const Ino ino = local_ino(FileId::of(target.status));
  if (program().took_local_locks || (ino != Ino::none && find_process_locks(ino)))
    return pass(call, "p", "a lock on local disk");
  const long fd = sys_openat(AT_FDCWD, path, O_WRONLY | O_CLOEXEC, 0);
  if (fd == -EMFILE) return pass(call, "p", "a process with no descriptor left");
  AHEAD_PASS(fd);
  const long result = sys_ftruncate(static_cast<int>(fd), size);
  const long verdict = await_verdict();  // closing changes the process's private state
  retry_on_restart([&] { return sys_close(static_cast<int>(fd)); });
  return verdict < 0 ? verdict : result;
}

long sys_fallocate(int fd, int mode, int64_t offset, int64_t length) {
  if (offset < 0 || length <= 0) return -EINVAL;
  if (descriptor(fd).is_ours() && !descriptor(fd).may_write()) return -EBADF;
  return ops_of(fd).allocate(fd, mode, offset, length);
}

long sys_fsync(int fd) { return ops_of(fd).sync(fd); }

long sys_umask(mode_t mask) { return sys(SYS_umask, program().umask = mask & 0777); }

}  // namespace ahead::run

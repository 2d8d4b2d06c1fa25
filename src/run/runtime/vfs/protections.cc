#include "run/runtime/vfs/protections.h"

#include <linux/openat2.h>
#include <sys/statfs.h>

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

constexpr long kNoSymlinkFollowing = 0x2000;  // ST_NOSYMFOLLOW

bool is_own(uid_t owner) { return owner == static_cast<uid_t>(sys(SYS_geteuid)); }
bool is_own(const Inode& inode) { return is_own(job().settings.users.to_inside(inode.uid)); }
bool is_public(mode_t folder, mode_t writers) { return folder & S_ISVTX && folder & writers; }

// 1 if the target is another user's, in a sticky folder of the share that `writers` may write to.
long is_planted(const Target& target, mode_t writers) {
  if (!target.has_plain_name() || is_own(target.inode)) return 0;
  Inode folder;
  AHEAD_PASS(read_and_guess(target.folder, Aspect::access, folder));
  return is_public(folder.mode, writers) && folder.uid != target.inode.uid;
}

// The whole way through the link is the kernel's, which costs a round trip if it ends in the share.
long ask_by_following(int base, const char* path) {
  struct stat status;
  const long result = sys(SYS_newfstatat, base, path, &status, 0);
  return result == -EACCES || result == -ELOOP ? result : 0;
}

// Linux applies its rule before it minds that it has been told to follow no link. So ELOOP means
// that it would have followed this one.
long ask_without_following(int folder, const char* name) {
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  const OwnedFd opened(open_own([&] { return sys(SYS_openat2, folder, name, &how, sizeof how); }));
  if (opened.get() == -ELOOP) return 0;
  if (opened.get() == -EACCES) return -EACCES;
  if (opened.get() >= 0 || opened.get() == -ENOENT) return kRestart;  // it was a link a moment ago
  return ask_by_following(folder, name);
}

// Sets `path` to reach the target through the plain mount, once that shows what the job has seen.
long reach_on_mount(const Target& target, Path& path) {
  AHEAD_PASS(wait_until_files_committed("another user's name in a sticky folder"));
  set_path_by_inode(path, target.folder);
  return path.append("/") && path.append(target.name) ? 0 : -ENAMETOOLONG;
}

[[gnu::noinline]] long ask_about_share_link(const Target& link) {
  Path path;
  AHEAD_PASS(reach_on_mount(link, path));
  const size_t name_at = path.length - link.name.size();
  path.bytes[name_at - 1] = '\0';
  OwnedFd folder(
      call_outside(syscall_args(SYS_openat, AT_FDCWD, path.c_str(), O_PATH | O_CLOEXEC)));
  // Other threads must not run while the spare numbers are free.
  if (folder.get() == -EMFILE) folder.reset(open_own(path.c_str(), O_PATH));
  AHEAD_PASS(folder.get());
  return ask_without_following(static_cast<int>(folder.get()), path.bytes + name_at);
}

// Nearly all are, such as the 35 that one run of gcc follows, and this takes one call at most.
[[gnu::noinline]] bool is_ordinary_link(std::string_view path, bool is_last) {
  if (!job().mounts.all_follow_links || !path.starts_with('/') || path.starts_with("/proc/"))
    return false;
  if (!is_last) return true;
  char folder[256];
  const size_t length = path.rfind('/') + 1;
  if (length >= sizeof folder) return false;
  folder[path.copy(folder, length)] = '\0';
  struct stat status;
  return sys(SYS_newfstatat, AT_FDCWD, folder, &status, 0) == 0 &&
         !is_public(status.st_mode, S_IWOTH);
}

[[gnu::noinline]] long ask_about_local_link(int base, const char* path, bool is_held, FileId id,
                                            bool is_last) {
  const std::string_view whole = path, above = whole.substr(0, whole.rfind('/') + 1);
  Path folder_path;
  folder_path.assign(above.empty() ? "." : above);
  const OwnedFd folder(open_own(base, folder_path.c_str(), O_PATH | O_DIRECTORY));
  struct stat status;
  struct statfs system;
  const bool knows_folder =
      sys(SYS_fstat, folder.get(), &status) == 0 && sys(SYS_fstatfs, folder.get(), &system) == 0;
  if (!knows_folder || (is_last && is_public(status.st_mode, S_IWOTH))) {
    if (is_held) {
      const OwnedFd link(reach_held(id));
      if (!knows_folder || sys(SYS_fstat, link.get(), &status) < 0 || !is_own(status.st_uid))
        return wait_until_files_committed("another user's name in a sticky folder") ?: kRestart;
    } else if (knows_folder) {
      AHEAD_PASS(ask_without_following(static_cast<int>(folder.get()), path + above.size()));
    } else {
      return ask_by_following(base, path);  // as when the process has no descriptor left
    }
  }
  return system.f_flags & kNoSymlinkFollowing ? -ELOOP : 0;
}

}  // namespace

long check_local_link(int base, const char* path, bool is_held, FileId id, bool is_last) {
  return is_ordinary_link(path, is_last) ? 0
                                         : ask_about_local_link(base, path, is_held, id, is_last);
}

long check_share_link(const Target& link, bool is_last) {
  const long planted = is_last ? is_planted(link, S_IWOTH) : 0;
  AHEAD_PASS(planted);
  if (planted) AHEAD_PASS(ask_about_share_link(link));
  return 0;
}

[[gnu::noinline]] long might_refuse_to_create(const Target& target) {
  if (target.in_share) return is_planted(target, S_IWOTH | S_IWGRP);
  if (is_own(target.status.st_uid)) return 0;
  Path path;
  folder_path_of(target, path);
  struct stat folder;
  return sys(SYS_newfstatat, target.base, path.c_str(), &folder, 0) < 0 ||
         is_public(folder.st_mode, S_IWOTH | S_IWGRP);
}

[[gnu::noinline]] long check_creation_on_mount(const Target& target, int flags, mode_t mode) {
  Path path;
  AHEAD_PASS(reach_on_mount(target, path));
  const OwnedFd opened(call_outside(
      syscall_args(SYS_openat, AT_FDCWD, path.c_str(),
                   (flags & O_ACCMODE) | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, mode)));
  return opened.get() == -ELOOP ? kRestart : std::min(opened.get(), 0L);
}

long might_refuse_to_link(Target& target) {
  if (!target.in_share) return !is_own(target.status.st_uid);
  if (is_own(target.inode)) return 0;
  AHEAD_PASS(read_and_guess(target.inode.ino, Aspect::access, target.inode));
  return !target.inode.is_file() || target.inode.mode & (S_ISUID | S_ISGID);
}

}  // namespace ahead::run

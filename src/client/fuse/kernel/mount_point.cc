#include "client/fuse/kernel/mount_point.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <sys/wait.h>

#include <filesystem>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "client/fuse/caller/system_call.h"
#include "wire/local/mount_table.h"
#include "wire/protocol/local.h"

namespace ahead::client::mount {
namespace {

// Puts a new mount beneath the one at `path`, and returns its /dev/fuse. That takes root, and
// Linux 6.5. Otherwise it returns none, and has changed nothing.
Fd mount_beneath(const std::string& path, const std::string& source,
                 const std::vector<const char*>& flags) {
  // From <linux/mount.h>, which the oldest C library that we build with does not know.
  constexpr long kMoveMount = 429, kFsOpen = 430, kFsConfig = 431, kFsMount = 432;
  constexpr int kCloseOnExec = 1, kSetFlag = 0, kSetString = 1, kCreate = 6;
  constexpr int kNoSuid = 0x2, kNoDev = 0x4, kNoAtime = 0x10;
  constexpr int kFromEmptyPath = 0x4, kToSymlinks = 0x10, kBeneath = 0x200;
  Fd device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  const Fd context(static_cast<int>(syscall(kFsOpen, "fuse", kCloseOnExec)));
  if (!device || !context) return {};
  const auto configure = [&](int command, const char* key = nullptr, const char* value = nullptr) {
    return syscall(kFsConfig, context.get(), command, key, value, 0) == 0;
  };
  const std::string type = kMountType;
  const std::pair<const char*, std::string> options[] = {
      {"source", source},
      {"subtype", type.substr(type.find('.') + 1)},
      {"rootmode", "40000"},
      {"fd", concat(device.get())},
      {"user_id", concat(getuid())},
      {"group_id", concat(getgid())}};
  for (const auto& [key, value] : options) {
    if (!configure(kSetString, key, value.c_str())) return {};
  }
  for (const char* flag : flags) {
    if (!configure(kSetFlag, flag)) return {};
  }
  if (!configure(kCreate)) return {};
  const Fd made(static_cast<int>(
      syscall(kFsMount, context.get(), kCloseOnExec, kNoSuid | kNoDev | kNoAtime)));
  if (!made || syscall(kMoveMount, made.get(), "", AT_FDCWD, path.c_str(),
                       kFromEmptyPath | kToSymlinks | kBeneath) != 0)
    return {};
  return device;
}

// Swaps two names in a folder, with whatever is mounted on them. The kernel refuses that only if
// they are mount points in the caller's own namespace, so a child does it in one that is empty.
bool swap_mount_points(const std::string& folder, const std::string& one,
                       const std::string& other) {
  const Fd parent(open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!parent) return false;
  const auto child = static_cast<pid_t>(syscall(SYS_fork));  // without the C library's handlers
  if (child == 0) {
    const bool is_swapped =
        (unshare(CLONE_NEWNS) == 0 || unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0) &&
        ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
        ::mount("empty", "/proc", "tmpfs", 0, nullptr) == 0 && chdir("/proc") == 0 &&
        syscall(SYS_pivot_root, ".", ".") == 0 && umount2(".", MNT_DETACH) == 0 &&
        renameat2(parent.get(), one.c_str(), parent.get(), other.c_str(), RENAME_EXCHANGE) == 0;
    _exit(is_swapped ? 0 : 1);
  }
  int status = -1;
  while (child > 0 && waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  return status == 0;
}

// fusermount3 wants the folder bare and writable. It is left unwritable, so that it takes no writes
// while the daemon is stopped. False if that cannot be done.
Result<bool> mount_on_bare_folder(fuse_session* session, const std::string& path) {
  const Fd bare(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const auto is_empty = [&] {
    const auto names = list_folder(concat("/proc/self/fd/", bare.get()));
    return names && names->empty();
  };
  struct stat status;
  const bool is_ours =
      bare && fstat(bare.get(), &status) == 0 && geteuid() != 0 && status.st_uid == geteuid();
  if (is_ours) fchmod(bare.get(), status.st_mode | S_IWUSR);
  const bool mounted = fuse_session_mount(session, path.c_str()) == 0;
  if (is_ours) fchmod(bare.get(), is_empty() ? status.st_mode & ~0222u : status.st_mode);
  if (!mounted)
    return Error{EIO, "cannot mount on " + path + ": is fuse3 installed, and /dev/fuse writable?"};
  if (bare && !is_empty()) log_warning("the mount hides local files in ", path);
  return is_ours && is_empty();
}

// realpath() may ask the dead mount for its attributes.
std::filesystem::path without_last_symlinks(const std::string& path) {
  constexpr int kMostSymlinks = 40;
  std::error_code error;
  std::filesystem::path whole = std::filesystem::absolute(path, error);
  for (int followed = 0; followed < kMostSymlinks; followed++) {
    if (!whole.has_filename()) whole = whole.parent_path();
    const std::filesystem::path target = std::filesystem::read_symlink(whole, error);
    if (error) break;
    whole = whole.parent_path() / target;
  }
  return whole;
}

// A trial on two plain folders beside the mount point.
bool can_swap_beside(const std::filesystem::path& point) {
  const std::filesystem::path folder = point.parent_path();
  const std::string one = concat(".", point.filename().string(), ".next-trial"), other = one + "2";
  for (const std::string& name : {one, other}) mkdir((folder / name).c_str(), 0755);
  const bool can_swap = swap_mount_points(folder, one, other);
  for (const std::string& name : {one, other}) rmdir((folder / name).c_str());
  return can_swap;
}

// Mounts on a new folder beside the dead mount, and swaps the two. That takes root or a user
// namespace, and the right to write to the folder above. Without them the dead mount stays, since
// only its user can know that no program is about to use the bare folder.
Result<bool> mount_beside(fuse_session* session, const std::string& path) {
  const std::filesystem::path whole = without_last_symlinks(path);
  const Error refusal{
      EBUSY, concat("cannot replace the dead mount at ", path,
                    " in one step, which takes a user namespace and the right to write to the "
                    "folder above. Stop the programs that use it, run `fusermount3 -uz` on it, "
                    "and start the client again")};
  const std::string folder = whole.parent_path(), name = whole.filename();
  const std::string spare_name = concat(".", name, ".next"), spare = folder + "/" + spare_name;
  const auto clear_spare = [&] {
    while (is_dead_mount(spare) && detach_mount(spare)) continue;
    if (rmdir(spare.c_str()) != 0 && errno == ENOTEMPTY)
      log_warning("the local files that the mount hid are in ", spare);
  };
  clear_spare();
  // The trial comes first, since a session cannot be mounted a second time.
  if (!can_swap_beside(whole) || mkdir(spare.c_str(), 0755) != 0) return refusal;
  Result<bool> mounted = mount_on_bare_folder(session, spare);
  if (mounted && !swap_mount_points(folder, name, spare_name)) {
    fuse_session_unmount(session);
    mounted = refusal;
  }
  clear_spare();
  return mounted;
}

}  // namespace

bool is_dead_mount(const std::string& path) {
  struct statfs found;
  // The second is for a call that has waited while a killed daemon was ending.
  return statfs(path.c_str(), &found) != 0 && (errno == ENOTCONN || errno == ECONNABORTED);
}

Status prepare_mount_point(const std::string& path) {
  if (is_device_of_mount(path) || is_dead_mount(path)) return {};
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return system_error("cannot mount on " + path, error);
  return {};
}

Result<bool> mount_session(fuse_session* session, const std::string& path,
                           const std::string& source, const std::vector<const char*>& flags) {
  if (!is_dead_mount(path)) return mount_on_bare_folder(session, path);
  log_info("clearing the dead mount at ", path);
  Fd device = mount_beneath(path, source, flags);
  if (!device) return mount_beside(session, path);
  if (umount2(path.c_str(), MNT_DETACH) != 0) return system_error("cannot unmount " + path);
  if (fuse_session_mount(session, concat("/dev/fd/", device.get()).c_str()) != 0)
    return Error{EIO, "cannot mount on " + path};
  device.release();
  return false;
}

bool can_replace_dead_mount(const std::string& path) {
  return can_swap_beside(without_last_symlinks(path));
}

void end_session(fuse_session* session, const std::string& path, dev_t device, bool should_stay) {
  const auto is_there = [&] {
    const std::optional<KernelInode> root = kernel_inode(path);
    return root && root->device == device;
  };
  // libfuse unmounts whatever is at the path, and nothing if it was handed a mounted device.
  if (!should_stay && is_there()) fuse_session_unmount(session);
  fuse_session_destroy(session);
  // Once a mount has gone, the next may get its number.
  if (!is_there() || !is_dead_mount(path)) return;
  if (should_stay) {
    log_info("jobs are running, so a dead mount stays at ", path, " for the next daemon");
  } else if (umount2(path.c_str(), MNT_DETACH) != 0) {
    if (const Status detached = detach_mount(path); !detached)
      log_warning(detached.error().message);
  }
}

}  // namespace ahead::client::mount

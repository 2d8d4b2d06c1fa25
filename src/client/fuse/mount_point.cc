#include "client/fuse/mount_point.h"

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
#include "client/fuse/system_call.h"
#include "wire/local/mount_table.h"
#include "wire/protocol/local.h"

namespace ahead::client::mount {
namespace {

bool is_dead_mount(const std::string& path) {
  struct statfs found;
  return statfs(path.c_str(), &found) != 0 && errno == ENOTCONN;
}

// Puts a new mount beneath the one at `path`, and returns its /dev/fuse. That takes root, and
// Linux 6.5. Otherwise it returns none, and has changed nothing.
Fd mount_beneath(const std::string& path, const std::string& source, bool is_shared) {
  constexpr unsigned kBeneath = 0x200;  // MOVE_MOUNT_BENEATH
  Fd device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  const Fd context(fsopen("fuse", FSOPEN_CLOEXEC));
  if (!device || !context) return {};
  const std::string type = kMountType;
  const std::pair<const char*, std::string> options[] = {
      {"source", source},
      {"subtype", type.substr(type.find('.') + 1)},
      {"rootmode", "40000"},
      {"fd", concat(device.get())},
      {"user_id", concat(getuid())},
      {"group_id", concat(getgid())}};
  for (const auto& [key, value] : options) {
    if (fsconfig(context.get(), FSCONFIG_SET_STRING, key, value.c_str(), 0) != 0) return {};
  }
  if (is_shared && fsconfig(context.get(), FSCONFIG_SET_FLAG, "allow_other", nullptr, 0) != 0)
    return {};
  if (fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) return {};
  const Fd made(fsmount(context.get(), FSMOUNT_CLOEXEC,
                        MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOATIME));
  if (!made || move_mount(made.get(), "", AT_FDCWD, path.c_str(),
                          MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_SYMLINKS | kBeneath) != 0)
    return {};
  return device;
}

// Swaps two names in a folder, with whatever is mounted on them. The kernel refuses that only if
// they are mount points in the caller's own namespace, so a child does it in one that is empty.
bool swap_mount_points(const std::string& folder, const std::string& one,
                       const std::string& other) {
  const Fd parent(open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!parent) return false;
  const pid_t child = _Fork();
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

// fusermount3 wants the folder bare and writable. It is left unwritable, so that between two mounts
// it takes a user's writes only while fusermount3 runs.
Status mount_on_bare_folder(fuse_session* session, const std::string& path) {
  while (is_dead_mount(path)) AHEAD_TRY(detach_mount(path));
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
  return {};
}

// Mounts on a new folder beside the dead mount, and swaps the two. That takes root or a user
// namespace, and the right to write to the folder above. False if it has changed nothing.
Result<bool> mount_beside(fuse_session* session, const std::string& path) {
  std::error_code error;
  const std::filesystem::path whole = std::filesystem::absolute(path, error);
  const std::string folder = whole.parent_path(), name = whole.filename();
  const std::string spare_name = concat(".", name, ".next"), spare = folder + "/" + spare_name;
  const auto clear_spare = [&] {
    while (is_dead_mount(spare) && detach_mount(spare)) continue;
    if (rmdir(spare.c_str()) != 0 && errno == ENOTEMPTY)
      log_warning("the local files that the mount hid are in ", spare);
  };
  clear_spare();
  // A trial on two plain folders, since a session cannot be mounted a second time.
  const std::string trial_name = spare_name + "-trial", trial = folder + "/" + trial_name;
  if (std::filesystem::is_symlink(whole, error) || name.empty() || mkdir(spare.c_str(), 0755) != 0)
    return false;
  mkdir(trial.c_str(), 0755);
  const bool can_swap = swap_mount_points(folder, spare_name, trial_name);
  rmdir(trial.c_str());
  if (!can_swap) return clear_spare(), false;
  Status mounted = mount_on_bare_folder(session, spare);
  if (mounted && !swap_mount_points(folder, name, spare_name)) {
    fuse_session_unmount(session);
    mounted =
        Error{EBUSY, "cannot replace the dead mount at " + path + ": try `fusermount3 -uz` on it"};
  }
  clear_spare();
  AHEAD_TRY(mounted);
  return true;
}

}  // namespace

Status prepare_mount_point(const std::string& path) {
  if (is_dead_mount(path)) return {};
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return system_error("cannot mount on " + path, error);
  return {};
}

Status mount_session(fuse_session* session, const std::string& path, const std::string& source,
                     bool is_shared) {
  if (!is_dead_mount(path)) return mount_on_bare_folder(session, path);
  log_info("clearing the dead mount at ", path);
  Fd device = mount_beneath(path, source, is_shared);
  if (!device) {
    const Result<bool> is_mounted = mount_beside(session, path);
    AHEAD_TRY(is_mounted);
    return *is_mounted ? Status() : mount_on_bare_folder(session, path);
  }
  if (umount2(path.c_str(), MNT_DETACH) != 0) return system_error("cannot unmount " + path);
  if (fuse_session_mount(session, concat("/dev/fd/", device.get()).c_str()) != 0)
    return Error{EIO, "cannot mount on " + path};
  device.release();
  return {};
}

void unmount_session(fuse_session* session, const std::string& path, dev_t device) {
  fuse_session_unmount(session);
  // libfuse unmounts only what it has mounted itself, and only if that has not moved.
  const std::optional<KernelInode> root = kernel_inode(path);
  if (root && root->device == device && umount2(path.c_str(), MNT_DETACH) != 0) {
    if (const Status detached = detach_mount(path); !detached)
      log_warning(detached.error().message);
  }
}

}  // namespace ahead::client::mount

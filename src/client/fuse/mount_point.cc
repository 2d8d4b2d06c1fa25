#include "client/fuse/mount_point.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/vfs.h>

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
  if (!device) return mount_on_bare_folder(session, path);
  if (umount2(path.c_str(), MNT_DETACH) != 0) return system_error("cannot unmount " + path);
  if (fuse_session_mount(session, concat("/dev/fd/", device.get()).c_str()) != 0)
    return Error{EIO, "cannot mount on " + path};
  device.release();
  return {};
}

void unmount_session(fuse_session* session, const std::string& path, dev_t device) {
  fuse_session_unmount(session);
  // libfuse unmounts only what it has mounted itself.
  const std::optional<KernelInode> root = kernel_inode(path);
  if (root && root->device == device && umount2(path.c_str(), MNT_DETACH) != 0)
    log_warning(system_error("cannot unmount " + path).message);
}

}  // namespace ahead::client::mount

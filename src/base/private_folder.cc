#include "base/private_folder.h"

#include <fcntl.h>
#include <grp.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <filesystem>

#include "base/durable.h"
#include "base/limits.h"
#include "base/log.h"

namespace ahead::inline base {
namespace {

using Path = std::filesystem::path;

// Debian gives each user a group of their own, and often a umask that lets it write.
bool is_own_group(gid_t gid) {
  passwd user_entry{}, *user = nullptr;
  group group_entry{}, *found = nullptr;
  char user_strings[4 * kKiB], group_strings[4 * kKiB];
  ::getpwuid_r(::geteuid(), &user_entry, user_strings, sizeof user_strings, &user);
  ::getgrgid_r(gid, &group_entry, group_strings, sizeof group_strings, &found);
  return user && found && user->pw_gid == gid && !found->gr_mem[0] &&
         std::string_view(user->pw_name) == found->gr_name;
}

bool others_may_write(const struct stat& status) {
  return (status.st_mode & S_IWOTH) || ((status.st_mode & S_IWGRP) && !is_own_group(status.st_gid));
}

// Follows a path as the kernel does. Since it goes from the root down, and nobody else can change
// what it has checked, nothing can be swapped behind its back.
class Inspector {
 public:
  explicit Inspector(uid_t root) : root_(root) {}

  // Returns where `path` leads from `at`, without symlinks.
  Result<Path> follow(Path at, const Path& path) {
    for (const Path& name : path) {
      if (name.empty() || name == ".") continue;
      const Path next = name == ".." ? at.parent_path() : at / name;
      struct stat status {};
      if (::lstat(next.c_str(), &status) != 0) {
        if (errno == ENOENT) AHEAD_TRY(make_folder(next));
        if (::lstat(next.c_str(), &status) != 0) return system_error(next.string());
      }
      if (status.st_uid != ::geteuid() && status.st_uid != root_) {
        return Error{EPERM, concat(next.string(), " belongs to uid ", status.st_uid)};
      }
      if (!S_ISLNK(status.st_mode)) {
        if (others_may_write(status) && !(status.st_mode & S_ISVTX)) {
          return Error{EPERM, "other users may write to " + next.string()};
        }
        at = next;
        continue;
      }
      if (++symlinks_ > kMaxSymlinks) return Error{ELOOP, "too many symlinks"};
      std::error_code why;
      const Path target = std::filesystem::read_symlink(next, why);
      if (why) return system_error(next.string(), why);
      Result<Path> reached = follow(at, target);
      AHEAD_TRY(reached);
      at = std::move(*reached);
    }
    return at;
  }

 private:
  const uid_t root_;
  int symlinks_ = 0;
};

Result<Fd> inspect_and_open(const std::string& path) {
  // In a user namespace, root's files seem to be nobody's.
  struct stat status {};
  if (::stat("/", &status) != 0) return system_error("/");
  std::error_code why;
  const Path absolute = std::filesystem::absolute(path, why);
  if (why) return system_error(path, why);
  const Result<Path> real = Inspector(status.st_uid).follow("/", absolute);
  AHEAD_TRY(real);

  Result<Fd> folder = open_file(*real, O_RDONLY | O_DIRECTORY);
  AHEAD_TRY(folder);
  if (::fstat(folder->get(), &status) != 0) return system_error(path);
  if (status.st_uid != ::geteuid())
    return Error{EPERM, concat("it belongs to uid ", status.st_uid)};
  if (others_may_write(status)) return Error{EPERM, "other users may write to it"};
  return folder;
}

}  // namespace

Result<Fd> open_private_folder(const std::string& path) {
  Result<Fd> folder = inspect_and_open(path);
  if (folder || folder.error().code != EPERM) return folder;
  return Error{EPERM, concat("another user could tamper with ", path, ": ", folder.error().message,
                             ". Choose a folder of your own")};
}

Status let_user_search(const std::string& folder, uid_t user) {
  constexpr auto kAny = static_cast<uint32_t>(ACL_UNDEFINED_ID);
  const struct {
    posix_acl_xattr_header header;
    posix_acl_xattr_entry entries[5];
  } list = {{POSIX_ACL_XATTR_VERSION},
            {{ACL_USER_OBJ, ACL_READ | ACL_WRITE | ACL_EXECUTE, kAny},
             {ACL_USER, ACL_EXECUTE, user},
             {ACL_GROUP_OBJ, 0, kAny},
             {ACL_MASK, ACL_EXECUTE, kAny},
             {ACL_OTHER, 0, kAny}}};
  if (::setxattr(folder.c_str(), "system.posix_acl_access", &list, sizeof list, 0) == 0) return {};
  return system_error("cannot give " + folder + " an access list");
}

}  // namespace ahead::inline base

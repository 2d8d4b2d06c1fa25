#include "runtime/files/walk.h"

#include <unistd.h>

#include "protocol/by_inode.h"
#include "runtime/files/content.h"

namespace ahead {

long Walk::start_at(int base) {
  base_ = base;
  folder_ = base == AT_FDCWD ? program().cwd : descriptor(base).ino;
  return is_hidden(base) ? -EBADF : kGoOn;
}

long Walk::run(int base, std::string_view path) {
  rest_ = path;
  long result = path.starts_with('/') ? kGoOn : start_at(base);
  while (result == kGoOn) {
    if (rest_.starts_with('/')) folder_ = strip_mount(rest_) ? Ino::root : Ino::none;
    if (folder_ != Ino::none) {
      result = in_share();
    } else {
      result = rest_.starts_with("/proc/") ? in_proc() : on_disk();
    }
  }
  return result;
}

long Walk::go_on(std::initializer_list<std::string_view> parts) {
  // Besides the kernel's 40 links, a walk may cross to and from the share.
  if (++links_ > kMaxSymlinks + 2) return -ELOOP;
  Path& next = target_.buffers[buffer_ ^= 1];
  next.cut_to(0);
  for (const std::string_view part : parts) {
    if (!next.append(part)) return -ENAMETOOLONG;
  }
  rest_ = next.text();
  return kGoOn;
}

[[gnu::noinline]] long Walk::follow_link(const Inode& link) {
  Path text;
  AHEAD_PASS(read_symlink(link, text));
  return go_on({text.text(), rest_});
}

// Leaves the inode in the target, if the name is present.
long Walk::look_up(Inode& folder, std::string_view name) {
  if (!folder.is_folder()) return -ENOTDIR;
  if (!job().settings.user.may(X_OK, folder)) {
    AHEAD_PASS(know(folder.ino, Aspect::access, folder));
    if (!job().settings.user.may(X_OK, folder)) return -EACCES;
  }
  if (name.size() > kMaxName) return -ENAMETOOLONG;
  Ino found = folder.ino;
  if (folder.ino == Ino::root && name == kByInodeFolder) {
    found = Ino{parse_decimal(next_name(rest_)).value_or(0)};
    name = {};
  } else if (name != ".") {
    const std::string_view path(name.data(), rest_.data() + rest_.size());
    AHEAD_PASS(know_name(folder.ino, name, path, found));
  }
  target_.folder = folder.ino;
  target_.name = name;
  target_.present = found != Ino::none;
  return target_.present ? peek(found, target_.inode) : 0;
}

long Walk::in_share() {
  target_.in_share = target_.present = true;
  target_.name = {};
  AHEAD_PASS(peek(folder_, target_.inode));
  for (std::string_view name; !(name = next_name(rest_)).empty();) {
    if (!target_.present) return -ENOENT;
    if (name == ".." && target_.inode.ino == Ino::root) {
      const std::string_view mount = job().settings.mount.text();
      return go_on({mount.substr(0, mount.rfind('/') + 1), ".", rest_});
    }
    AHEAD_PASS(look_up(target_.inode, name));
    target_.ends_in_slash = !rest_.empty();
    if (target_.present && target_.inode.is_symlink() && (follow_ || !rest_.empty())) {
      folder_ = target_.folder;
      return follow_link(target_.inode);
    }
  }
  return target_.present && target_.ends_in_slash && !target_.inode.is_folder() ? -ENOTDIR : 0;
}

}  // namespace ahead

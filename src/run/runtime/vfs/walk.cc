#include "run/runtime/vfs/walk.h"

#include <sys/mman.h>
#include <unistd.h>

#include "run/runtime/vfs/content.h"
#include "run/runtime/vfs/cwd.h"
#include "run/runtime/vfs/listing.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/memo.h"
#include "run/runtime/vfs/protections.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {

Walk::~Walk() {
  if (put_off_) sys(SYS_munmap, put_off_, kMaxSymlinks * sizeof *put_off_);
}

long Walk::start_at(int base) {
  base_ = base;
  folder_ = base == AT_FDCWD ? program().cwd : descriptor(base).ino;
  target_.mount = base == AT_FDCWD ? program().cwd_mount : descriptor(base).mount;
  return is_hidden(base) ? -EBADF : kGoOn;
}

long Walk::run(int base, std::string_view path) {
  notice_mounts();
  rest_ = path;
  long result = path.starts_with('/') ? kGoOn : start_at(base);
  const ProcName& in_view = base == AT_FDCWD ? program().cwd_in_proc : descriptor(base).proc;
  if (in_view.is_folder() && !path.starts_with('/')) result = start_in_proc(in_view);
  bool slash = false;
  while (result == kGoOn) {
    if (const size_t end = rest_.find_last_not_of('/') + 1;
        creates_ && end > 0 && end < rest_.size()) {
      AHEAD_PASS(go_on({rest_.substr(0, end)}));
      slash = true, follow_ = false;
    }
    if (rest_.starts_with('/')) {
      folder_ = inner_mount_holding(rest_).empty() && enter_share(rest_) ? Ino::root : Ino::none;
      target_.mount = {};
    }
    if (folder_ != Ino::none) {
      result = in_share();
    } else {
      result = rest_.starts_with("/proc/") ? in_proc() : on_disk();
    }
    if (result == 0 && put_off_count_ > 0) result = take_up_rest();
  }
  if (result < 0 || !slash) return result;
  target_.ends_in_slash = true;
  return target_.in_share || target_.present ? 0 : require_local_folder(target_);
}

long Walk::go_on(std::initializer_list<std::string_view> parts) {
  // Each link may cross to the share and back, and lead through /proc.
  if (++turns_ > 4 * kMaxSymlinks) return -ELOOP;
  Path& next = target_.buffers[buffer_ ^= 1];
  next.cut_to(0);
  for (const std::string_view part : parts) {
    if (!next.append(part)) return -ENAMETOOLONG;
  }
  rest_ = next.text();
  return kGoOn;
}

[[gnu::noinline]] long Walk::follow_link(const Inode& link) {
  if (++links_ > kMaxSymlinks || job().mounts[target_.mount].options & ShareMount::kNoSymFollow)
    return -ELOOP;
  AHEAD_PASS(check_share_link(target_, rest_.find_first_not_of('/') == rest_.npos));
  Path text;
  AHEAD_PASS(read_symlink(link, text));
  if (text.length + rest_.size() >= kMaxPath) AHEAD_PASS(put_off_rest());
  return go_on({text.text(), rest_});
}

long Walk::put_off_rest() {
  if (!put_off_) {
    const long memory = sys(SYS_mmap, 0, kMaxSymlinks * sizeof *put_off_, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    AHEAD_PASS(memory);
    put_off_ = reinterpret_cast<PutOff*>(memory);
  }
  PutOff& later = put_off_[put_off_count_++];
  later.follow = std::exchange(follow_, true);
  later.creates = std::exchange(creates_, false);
  return later.rest.assign(std::exchange(rest_, "")) ? 0 : -ENAMETOOLONG;
}

long Walk::take_up_rest() {
  if (!target_.present) return -ENOENT;
  if (!target_.is_folder()) return -ENOTDIR;
  const PutOff& later = put_off_[--put_off_count_];
  follow_ = later.follow, creates_ = later.creates;
  if (!target_.in_share) return -ENAMETOOLONG;  // the kernel would have to be given the whole
  folder_ = target_.inode.ino;
  return go_on({".", later.rest.text()});
}

long Walk::require_search(Inode& folder) {
  if (!folder.is_folder()) return -ENOTDIR;
  if (job().settings.user.may(X_OK, folder)) return 0;
  AHEAD_PASS(read_and_guess(folder.ino, Aspect::access, folder));
  return job().settings.user.may(X_OK, folder) ? 0 : -EACCES;
}

// Leaves the inode in the target, if the name is present.
long Walk::look_up(Ino folder, std::string_view name) {
  if (name.size() > kMaxName) return -ENAMETOOLONG;
  Ino found = folder;
  if (folder == Ino::root && name == kByInodeFolder) {
    found = Ino{parse_decimal(next_name(rest_)).value_or(0)};
    name = {};
  } else if (name != ".") {
    const std::string_view path(name.data(), rest_.data() + rest_.size());
    AHEAD_PASS(look_up_and_guess(folder, name, path, found));
    thread().is_worth_a_new_walk = true;
  } else if (rest_.find_first_not_of('/') == rest_.npos) {
    // No guess about a name in the folder follows, which would cover the right to search it.
    AHEAD_PASS(read_and_guess(folder, Aspect::access, target_.inode));
    if (!job().settings.user.may(X_OK, target_.inode)) return -EACCES;
  }
  target_.folder = folder;
  target_.name = name;
  target_.present = found != Ino::none;
  return target_.present ? arrive_at(found) : 0;
}

long Walk::arrive_at(Ino ino) {
  const bool goes_on = rest_.find_first_not_of('/') != std::string_view::npos;
  return goes_on && read_folder_unguessed(ino, target_.inode) ? 0
                                                              : read_unguessed(ino, target_.inode);
}

long Walk::in_share() {
  target_.in_share = target_.present = true;
  target_.held = false;
  target_.name = {};
  const std::string_view last = plain_last_name(rest_);
  FolderMemo memo(folder_, rest_.substr(0, rest_.size() - last.size()));
  const bool guesses_all = job().contended.empty() && actor().back_off_for == 0;
  // The memo does not know the mount, on which depends where ".." leads, nor what covers a name.
  const bool may_meet_mount = !job().mounts.inner().empty();
  const bool may_recall = !may_meet_mount && thread().stale_tries == 0 &&
                          !target_.notes_folder_names &&
                          (target_.mount == ShareMount::Id{} || rest_.find("..") == rest_.npos);
  const Ino recalled = last.empty() || !may_recall ? Ino::none : memo.recall();
  if (recalled == Ino::none) {
    AHEAD_PASS(arrive_at(folder_));
  } else {
    target_.inode.ino = recalled;
    rest_ = last;
    thread().is_worth_a_new_walk = true;
  }
  for (std::string_view name; !(name = next_name(rest_)).empty();) {
    if (!target_.present) return -ENOENT;
    if (name == ".." &&
        (target_.inode.ino == Ino::root || target_.inode.ino == root_of(target_.mount))) {
      const std::string_view mount = point_of(target_.mount);
      return go_on({mount.substr(0, mount.rfind('/') + 1), ".", rest_});
    }
    if (recalled == Ino::none) AHEAD_PASS(require_search(target_.inode));
    const Ino folder = target_.inode.ino;
    if (const auto inner = may_meet_mount ? inner_mount_on(target_.mount, folder, name) : "";
        !inner.empty())
      return go_on({inner, rest_});
    const bool is_unlisted = recalled == Ino::none && !job().settings.user.may(R_OK, target_.inode);
    AHEAD_PASS(look_up(folder, name));
    target_.is_unlisted = is_unlisted;
    if (is_unlisted && target_.present && target_.inode.is_folder() && target_.has_plain_name())
      note_unlisted_name(target_.inode.ino, name);
    if (target_.notes_folder_names) note_folder_name(target_);
    if (name.data() == last.data() && guesses_all && !is_unlisted) memo.note(folder);
    target_.ends_in_slash = !rest_.empty();
    if (target_.present && target_.inode.is_symlink() && (follow_ || !rest_.empty())) {
      folder_ = target_.folder;
      return follow_link(target_.inode);
    }
  }
  return target_.present && target_.ends_in_slash && !target_.inode.is_folder() ? -ENOTDIR : 0;
}

}  // namespace ahead::run

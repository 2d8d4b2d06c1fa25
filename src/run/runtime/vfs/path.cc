#include "run/runtime/vfs/path.h"

#include <unistd.h>

#include "fs/snapshot.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/pipe_placeholders.h"
#include "run/runtime/vfs/snapshots.h"
#include "run/runtime/vfs/walk.h"
#include "run/state/mount_errors.h"
#include "wire/protocol/by_inode.h"

namespace ahead::run {

std::string_view next_name(std::string_view& path) {
  size_t start = 0;
  while (start < path.size() && path[start] == '/') start++;
  size_t end = start;
  while (end < path.size() && path[end] != '/') end++;
  const std::string_view name(path.data() + start, end - start);
  path.remove_prefix(end);
  return name;
}

void drop_last_name(Path& path) {
  const size_t slash = path.text().rfind('/');
  path.cut_to(slash == std::string_view::npos ? 0 : slash);
}

std::string_view plain_last_name(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  const bool special =
      name.starts_with('.') && (name == "." || name == ".." || name == kByInodeFolder);
  return special || name.size() > kMaxName ? std::string_view() : name;
}

void set_path_by_inode(Path& path, Ino ino) {
  if (is_daemon_away() && !thread().holds_job_lock) {
    thread().stall.may_yield = false;
    while (await_daemon() < 0) continue;
  }
  require_uncovered_share();
  path.assign(job().settings.mount.text());
  if (ino == Ino::root) return;
  const Decimal number(static_cast<uint64_t>(ino));
  for (const std::string_view part : {std::string_view("/"), {kByInodeFolder}, {"/"}, {number}})
    path.append(part);
}

void set_path_by_descriptor(Path& path, int fd) {
  path.assign("/proc/thread-self/fd/");
  path.append(Decimal(fd));
}

void Target::start_looking() {
  held = has_held_changes = has_predicted_time = false;
  zone = Zone::kernel;
  logged_at = 0;
  redatings = job().looks.redatings;
  followed_any = !is_committed();
  followed_undated = followed_any && actor().last_undated() != 0;
  followed_output = followed_any && actor().last_untold() != 0;
  asked_at = job().overlay.retired().now();
  streams_dropped = job().sinks.streams_dropped;
  folders_changed = job().local.folders_changed;
  found_at = job().local.exposures.now();
}

void Target::use_mount() {
  if (!in_share) return;
  thread().is_worth_a_new_walk |= fd < 0 || inode.is_folder();
  // The name may be in either buffer.
  char last[kMaxName];
  const std::string_view copy(last, has_plain_name() ? name.copy(last, sizeof last) : 0);
  Path& through = buffers[0];
  set_path_by_inode(through, copy.empty() ? inode.ino : folder);
  if (!copy.empty()) {
    through.append("/");
    through.append(copy);
  }
  name = through.text().substr(through.length - copy.size());
  base = AT_FDCWD;
  path = through.c_str();
}

long Target::drop_base() {
  if (base == AT_FDCWD || *path == '/') return 0;
  set_path_by_descriptor(original, std::exchange(base, AT_FDCWD));
  const bool fits = original.append("/") && original.append(path);
  path = original.c_str();
  return fits ? 0 : -ENAMETOOLONG;
}

long resolve(int base, const char* path, Follow follow, Target& target, int at_flags) {
  if (!path && at_flags & AT_EMPTY_PATH) path = "";
  thread().stall.subject.path = path;
  const std::optional<std::string_view> given = steady_text(path, target.original);
  if (!given) return -EFAULT;
  std::string_view text = *given;
  if (text.size() >= kMaxPath) return -ENAMETOOLONG;
  if (text.empty()) {
    if (!(at_flags & AT_EMPTY_PATH)) return -ENOENT;
    if (base != AT_FDCWD) return find_descriptor(base, target);
    text = ".";
  }
  const long result = Walk(target, follow).run(base, text);
  if (result == kRestart || text.starts_with('/')) return result;
  // Afterwards, so that it is confirmed no earlier than the names on the way.
  return (base == AT_FDCWD ? require_snapshot(program().cwd, program().cwd_snapshot_id)
                           : require_snapshot(descriptor(base).ino, descriptor(base).snapshot_id))
             ?: result;
}

long resolve_name(int base, const char* path, Target& target) {
  const std::optional<std::string_view> given = steady_text(path, target.original);
  if (!given) return -EFAULT;
  const std::string_view text = *given, trimmed = text.substr(0, text.find_last_not_of('/') + 1);
  const bool has_slash = !trimmed.empty() && trimmed.size() < text.size() && text.size() < kMaxPath;
  if (has_slash) target.buffers[0].assign(trimmed);  // a walk uses the other one first
  AHEAD_PASS(
      resolve(base, has_slash ? target.buffers[0].c_str() : text.data(), Follow::no, target));
  target.ends_in_slash = has_slash;
  return target.in_share || target.present ? 0 : require_local_folder(target);
}

long find(int base, const char* path, int at_flags, Target& target) {
  AHEAD_PASS(resolve(base, path, follow_unless(at_flags & AT_SYMLINK_NOFOLLOW), target, at_flags));
  return target.present ? 0 : -ENOENT;
}

long find_descriptor(int fd, Target& target) {
  const Descriptor& found = descriptor(fd);
  target.present = true;
  target.name = {};
  target.fd = fd;
  target.in_share =
      found.kind == Descriptor::Kind::share || (own_pipe(fd) && found.ino != Ino::none);
  if (target.in_share) {
    target.folder = found.folder;
    target.mount = found.mount;
    AHEAD_PASS(require_snapshot(found.ino, found.snapshot_id));
    return read_unguessed(found.ino, target.inode);
  }
  if (is_inherited_from_share(found) && (is_daemon_away() || is_on_former_mount(fd))) {
    target.in_share = true;
    return read_unguessed(ino_on_share(found), target.inode);
  }
  if (is_hidden(fd)) return -EBADF;
  target.start_looking();
  target.zone = found.zone;
  target.found_at = found.found_at;
  const bool borrows = stands_in_for_pipe(fd) && !recall_pipe_status(fd, target);
  if (borrows) AHEAD_PASS(borrow_real_end(process().pid, found, target));
  set_path_by_descriptor(target.buffers[0], borrows ? static_cast<int>(target.anchor.get()) : fd);
  target.base = AT_FDCWD;
  target.given = target.path = target.buffers[0].c_str();
  target.kernel_follows = true;
  if (target.pipe_behind_placeholder) return 0;
  if (is_inherited_from_share(found)) return stat_without_asking(fd, target.status);
  return sys(SYS_fstat, fd, &target.status);
}

long require(int rights, Target& target) {
  if (rights & W_OK && is_read_only(target.mount)) return -EROFS;
  if (rights & X_OK && target.inode.is_file() && has_option(target.mount, ShareMount::kNoExec))
    return -EACCES;
  AHEAD_PASS(read_and_guess(target.inode.ino, Aspect::access, target.inode));
  if (rights & W_OK && in_snapshot(target.inode.ino)) return -EROFS;
  return job().settings.user.may(rights, target.inode) ? 0 : -EACCES;
}

}  // namespace ahead::run

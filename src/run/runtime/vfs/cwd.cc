#include "run/runtime/vfs/cwd.h"

#include <unistd.h>

#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/vfs/listing.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/proc_view.h"
#include "run/runtime/vfs/snapshots.h"

namespace ahead::run {
namespace {

// Where `path` would lead if it met no symbolic link.
void follow_by_text(Path& hint, std::string_view path) {
  if (path.starts_with('/')) hint.cut_to(0);
  for (std::string_view name; !(name = next_name(path)).empty();) {
    if (name == "..") {
      drop_last_name(hint);
    } else if (name != "." && !(hint.append("/") && hint.append(name))) {
      return hint.cut_to(0);
    }
  }
}

long leads_straight_to(std::string_view path, Ino folder, ShareMount::Id mount) {
  if (!strip_mount(path, mount)) return false;
  Ino at = root_of(mount);
  for (std::string_view name; at != Ino::none && !(name = next_name(path)).empty();) {
    Inode inode;
    AHEAD_PASS(read_unguessed(at, inode));
    if (!inode.is_folder() || name.size() > kMaxName || !job().settings.user.may(X_OK, inode))
      return false;
    AHEAD_PASS(look_up_and_guess(at, name, name, at));
  }
  return at == folder;
}

void show_cwd() {
  if (program().cwd == Ino::none) return;
  retry_on_restart([]() -> long {
    Path name;
    AHEAD_PASS(get_cwd(name));
    AHEAD_PASS(wait_until_files_committed("a server's working folder"));
    return enter_share_folder(program().cwd, name);
  });
}

}  // namespace

long enter_folder(Target& folder, const char* path) {
  Program& mine = program();
  if (!folder.present) return -ENOENT;
  if (!folder.is_folder()) return -ENOTDIR;
  if (!folder.in_share) {
    if (folder.held) AHEAD_PASS(reach_held_folder(folder));
    AHEAD_PASS(await_verdict());
    const OwnedFd opened(open_own(folder.base, folder.path, O_PATH | O_DIRECTORY));
    AHEAD_PASS(opened.get());
    AHEAD_PASS(sys(SYS_fchdir, opened.get()));
    mine.cwd = Ino::none;
    mine.local_cwd = {};
    mine.cwd_in_proc = proc_name_of(folder);
    return 0;
  }

  AHEAD_PASS(require(X_OK, folder));
  uint32_t snapshot_id;
  AHEAD_PASS(guess_snapshot_id(folder.inode.ino, snapshot_id));
  AHEAD_PASS(await_verdict());
  if (mine.cwd == Ino::none && path && *path != '/' && get_cwd(mine.cwd_path) == kRestart)
    return kRestart;
  if (path) follow_by_text(mine.cwd_path, path);
  mine.cwd_path_is_stale = !path || (*path != '/' && mine.cwd_path_is_stale);
  mine.cwd = folder.inode.ino;
  mine.cwd_snapshot_id = snapshot_id;
  mine.cwd_mount = folder.mount;
  mine.cwd_in_proc = {};
  if (mine.shows_cwd) show_cwd();
  return 0;
}

bool enter_by_name(Ino folder, const Path& name) {
  constexpr int kFlags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
  struct statx entered;
  return sys(SYS_chdir, name.c_str()) == 0 &&
         sys(SYS_statx, AT_FDCWD, "", kFlags, STATX_INO, &entered) == 0 &&
         Ino{entered.stx_ino} == folder;
}

long enter_share_folder(Ino folder, const Path& name) {
  if (enter_by_name(folder, name)) return 0;
  Path by_inode;
  set_path_by_inode(by_inode, folder);
  return sys(SYS_chdir, by_inode.c_str());
}

void show_cwd_if_server() {
  if (program().leads_session && !std::exchange(program().shows_cwd, true)) show_cwd();
}

long get_cwd(Path& path) {
  Program& mine = program();
  if (mine.cwd == Ino::none) return path_of_local(AT_FDCWD, path);
  const long still_right = leads_straight_to(mine.cwd_path.text(), mine.cwd, mine.cwd_mount);
  AHEAD_PASS(still_right);
  path.assign(still_right ? mine.cwd_path.text() : "");
  if (!still_right) AHEAD_PASS(append_path_of({.ino = mine.cwd, .mount = mine.cwd_mount}, path));
  mine.cwd_path.assign(path.text());
  mine.cwd_path_is_stale = false;
  return 0;
}

long get_removed_cwd(Path& path) {
  const Program& mine = program();
  const std::string_view hint = mine.cwd_path.text();
  std::string_view rest = hint, name = plain_last_name(rest);
  Inode folder;
  AHEAD_PASS(read_and_guess(mine.cwd, Aspect::access, folder));
  if (folder.links > 0 || name.empty()) return -ENOENT;
  // Go up to the highest of the folders that have been removed.
  for (Inode above;; folder = above) {
    rest.remove_suffix(name.size());
    AHEAD_PASS(read_and_guess(folder.parent, Aspect::access, above));
    if (above.links > 0) break;
    if (rest.ends_with('/')) rest.remove_suffix(1);
    if ((name = plain_last_name(rest)).empty()) return -ENOENT;
  }
  const long was_there = leads_straight_to(rest, folder.parent, mine.cwd_mount);
  if (was_there <= 0) return was_there ?: -ENOENT;
  // If something has that name, it may be a link by which the process came, or its earlier folder.
  Inode parent;
  AHEAD_PASS(read_unguessed(folder.parent, parent));
  if (!job().settings.user.may(X_OK, parent)) return -ENOENT;
  Ino present;
  AHEAD_PASS(look_up_and_guess(folder.parent, name, name, present));
  if (Inode other; present != Ino::none) {
    AHEAD_PASS(read_unguessed(present, other));
    if (other.is_symlink() || mine.cwd_path_is_stale) return -ENOENT;
  }
  return path.assign(hint) && path.append(" (deleted)") ? 0 : -ENOENT;
}

long enter_real_cwd() {
  if (program().cwd == Ino::none) return 0;
  Path path;
  set_path_by_inode(path, program().cwd);
  return sys(SYS_chdir, path.c_str());
}

}  // namespace ahead::run

#include "run/runtime/vfs/cwd.h"

#include <unistd.h>

#include "run/runtime/kernel/relay.h"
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
  static constexpr char kReason[] = "a server's working folder";
  retry_on_restart([]() -> long {
    if (program().cwd == Ino::none) return process().has_relay ? wait_until_committed(kReason) : 0;
    Path name;
    AHEAD_PASS(get_cwd(name));
    AHEAD_PASS(wait_until_files_committed(kReason));
    return enter_share_folder(program().cwd, name);
  });
  if (process().has_relay) have_relay_enter_cwd();
}

long find_last_name(Ino folder, std::string_view& name) {
  if (const JobLock lock; !(name = job().last_folder_names.last(folder)).empty()) return 0;
  // The job has not walked to the folder in which it began.
  std::string_view rest = job().first_cwd_path.text();
  for (Ino at = job().first_cwd; at != Ino::root && !(name = plain_last_name(rest)).empty();) {
    if (at == folder) return 0;
    Inode inode;
    AHEAD_PASS(read_unguessed(at, inode));
    at = inode.parent;
    rest.remove_suffix(std::min(rest.size(), name.size() + 1));
  }
  // The process has come by a name that another had noted, which was then rolled back.
  const JobLock lock;
  return (name = job().last_folder_names.recall(folder, 0)).empty() ? -ENOENT : 0;
}

long append_last_path(Ino folder, Path& path, size_t depth = 0) {
  constexpr size_t kMaxDepth = 256;  // for the stack's sake
  Inode inode;
  AHEAD_PASS(read_and_guess(folder, Aspect::access, inode));
  if (inode.links > 0)
    return depth ? append_path_of({.ino = folder, .mount = program().cwd_mount}, path) : -ENOENT;
  if (depth == kMaxDepth) return -ENOENT;
  AHEAD_PASS(append_last_path(inode.parent, path, depth + 1));
  std::string_view name;
  AHEAD_PASS(find_last_name(folder, name));
  return path.append("/") && path.append(name) ? 0 : -ENAMETOOLONG;
}

}  // namespace

void note_folder_name(const Target& folder, const Target* moved_to) {
  if (!folder.in_share || !folder.present || !folder.is_folder() || !folder.has_plain_name())
    return;
  if (folder.notes_folder_names && job().last_folder_names.has(folder.inode.ino, folder.name))
    return;
  const JobLock lock;
  job().last_folder_names.note(folder.inode.ino, moved_to ? moved_to->name : folder.name, &actor());
}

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
    if (mine.shows_cwd) show_cwd();
    return 0;
  }

  AHEAD_PASS(require(X_OK, folder));
  note_folder_name(folder);
  uint32_t snapshot_id;
  AHEAD_PASS(guess_snapshot_id(folder.inode.ino, snapshot_id));
  AHEAD_PASS(await_verdict());
  if (mine.cwd == Ino::none && path && *path != '/' && get_cwd(mine.cwd_path) == kRestart)
    return kRestart;
  if (path) follow_by_text(mine.cwd_path, path);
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
  return 0;
}

long get_removed_cwd(Path& path) {
  path.cut_to(0);
  return append_last_path(program().cwd, path) ?: path.append(" (deleted)") ? 0 : -ENAMETOOLONG;
}

long enter_real_cwd() {
  if (program().cwd == Ino::none) return 0;
  Path path;
  set_path_by_inode(path, program().cwd);
  return sys(SYS_chdir, path.c_str());
}

}  // namespace ahead::run

#include "run/runtime/vfs/inherited_names.h"

#include "run/runtime/vfs/file_names.h"
#include "run/runtime/vfs/listing.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

// -ENOENT if the path leads to local disk.
long find_in_share(const Path& path, Target& target) {
  AHEAD_PASS(find(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, target));
  return target.in_share ? 0 : -ENOENT;
}

[[gnu::noinline]] long check_path(const Path& path, Ino file) {
  Target named;
  AHEAD_PASS(find_in_share(path, named));
  return named.inode.ino == file ? 0 : -ENOENT;
}

// From here on it is found as a file that the job has opened by that path.
[[gnu::noinline]] long note_former_path(Path& path, SharedFile& file) {
  constexpr std::string_view kDeleted = " (deleted)";
  if (path.text().ends_with(kDeleted)) path.cut_to(path.length - kDeleted.size());
  const std::string_view name = path.text().substr(path.text().rfind('/') + 1);
  file.name.key = key_of(file.ino, name);
  note_unlisted_name(Ino{file.name.key}, name);
  drop_last_name(path);
  Target folder;
  AHEAD_PASS(find_in_share(path, folder));
  if (folder.is_folder()) file.folder = folder.inode.ino, file.mount = folder.mount;
  return 0;
}

// The kernel gives the path of a file on a detached mount without the mount point.
[[gnu::noinline]] bool add_lost_mount_point(Path& text) {
  const std::string_view mount = job().settings.mount.text();
  if ((job().daemon.restarts == 0 && !is_daemon_away()) || is_below(text.text(), mount))
    return false;
  Path whole;
  whole.assign(mount);
  if (text.text() != "/") whole.append(text.text());
  return text.assign(whole.text()), true;
}

}  // namespace

void note_if_inherited_from_share(const Descriptor& file, Target& link) {
  if (file.kind != Descriptor::Kind::inherited || !job().settings.is_on_share(file.id)) return;
  link.own_link = Target::OwnLink::inherited_file;
  link.linked = {.ino = Ino{file.id.inode}, .name = file.name};
}

long correct_inherited_path(const SharedFile& file, Path& text) {
  const bool is_detached = add_lost_mount_point(text);
  const long checked = check_path(text, file.ino);
  if (checked == 0 || checked == kRestart) return checked;
  // Another user has opened it, in a folder where this job can have renamed nothing.
  if (checked == -EACCES && !is_detached) return 0;
  SharedFile former = file;
  if (note_former_path(text, former) == kRestart) return kRestart;
  const long found = path_of(former, text);
  if (found != -ESTALE) return found;
  return set_path_by_inode(text, file.ino), 0;
}

}  // namespace ahead::run

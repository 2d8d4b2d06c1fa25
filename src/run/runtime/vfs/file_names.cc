#include "run/runtime/vfs/file_names.h"

#include <unistd.h>

#include "run/runtime/vfs/listing.h"

namespace ahead::run {
namespace {

// The texts of a key are that name itself, and those that it may have been renamed to.
std::string_view recall_text(Key key, size_t which) {
  const JobLock lock;
  return job().unlisted_names.recall(Ino{key}, which);
}

SharedFile note_name(const Target& target, Ino ino, uint32_t links, bool keeps_text) {
  SharedFile file{ino, target.folder, target.mount};
  if (!target.has_plain_name()) {
    file.name = target.fd >= 0 ? descriptor(target.fd).name : target.linked.name;
    return file;
  }
  file.name = {key_of(ino, target.name), links};
  if (keeps_text) note_unlisted_name(Ino{file.name.key}, target.name);
  return file;
}

long append_name(std::string_view name, Path& path) {
  return path.append("/") && path.append(name) ? 0 : -ENAMETOOLONG;
}

// Each of its ways gives -ENOENT if it has found nothing.
class NameSearch {
 public:
  NameSearch(const SharedFile& file, Path& path) : file_(file), path_(path) {}

  long run() {
    AHEAD_PASS(read_and_guess(file_.folder, Aspect::access, folder_));
    const std::string_view used = text_of_used_name();
    long result = used.empty() ? try_listing(file_.name.key) : try_name(used);
    if (result != -ENOENT || !file_.name.key) return result;
    // The name has been removed or changed.
    if ((result = try_new_names(file_.name.key)) != -ENOENT) return result;
    Inode now;
    AHEAD_PASS(read_and_guess(file_.ino, Aspect::attributes, now));
    if (now.links >= 1 && file_.name.links == 1) return try_listing(0);
    if (used.empty() || now.links >= file_.name.links) return -ENOENT;
    return append_name(used, path_) ?: path_.append(" (deleted)") ? 0 : -ENAMETOOLONG;
  }

 private:
  std::string_view text_of_used_name() const {
    for (size_t which = 0;; which++) {
      const std::string_view text = recall_text(file_.name.key, which);
      if (text.empty() || key_of(file_.ino, text) == file_.name.key) return text;
    }
  }

  long try_name(std::string_view name) {
    if (!job().settings.user.may(X_OK, folder_)) return -ENOENT;
    Ino found;
    AHEAD_PASS(look_up_and_guess(file_.folder, name, name, found));
    return found == file_.ino ? append_name(name, path_) : -ENOENT;
  }

  // With no key, any name will do if the file has no other in this folder.
  long try_listing(Key key) {
    if (!job().settings.user.may(R_OK, folder_)) return -ENOENT;
    std::span<const FolderEntry> entries;
    AHEAD_PASS(list_folder(file_.folder, true, entries));
    std::string_view found;
    for (const FolderEntry& entry : entries) {
      const std::string_view name = entry.listed->name();
      if (entry.listed->ino != file_.ino || (key && key_of(file_.ino, name) != key)) continue;
      if (!found.empty()) return -ENOENT;
      found = name;
      if (key) break;
    }
    return found.empty() ? -ENOENT : append_name(found, path_);
  }

  long try_new_names(Key former) {
    for (size_t which = 0; renames_left_ > 0; which++) {
      const std::string_view name = recall_text(former, which);
      if (name.empty()) break;
      const Key key = key_of(file_.ino, name);
      if (key == former) continue;
      renames_left_--;
      if (const long result = try_name(name); result != -ENOENT) return result;
      if (const long result = try_new_names(key); result != -ENOENT) return result;
    }
    return -ENOENT;
  }

  const SharedFile& file_;
  Path& path_;
  Inode folder_;
  int renames_left_ = 16;  // they may go round in a circle
};

long append_path_of_file(const SharedFile& file, Path& path) {
  Inode inode;
  AHEAD_PASS(read_unguessed(file.ino, inode));
  if (inode.is_folder() || file.ino == root_of(file.mount)) return append_path_of(file, path);
  if (file.folder == Ino::none) return -ENOENT;
  AHEAD_PASS(append_path_of({.ino = file.folder, .mount = file.mount}, path));
  return NameSearch(file, path).run();
}

}  // namespace

SharedFile note_opened(const Target& file) {
  return note_name(file, file.inode.ino, file.inode.links, file.is_unlisted && !file.is_folder());
}

SharedFile note_created(const Target& place, Ino made) {
  return note_name(place, made, 1, place.is_unlisted);
}

SharedFile note_started(const Target& program) {
  return note_name(program, program.inode.ino, program.inode.links, true);
}

void note_renaming(const Target& file, const Target& to) {
  if (file.folder == to.folder && (to.is_unlisted || file.inode.links > 1))
    note_unlisted_name(Ino{key_of(file.inode.ino, file.name)}, to.name);
}

long path_of(const SharedFile& file, Path& path) {
  path.cut_to(0);
  const long result = append_path_of_file(file, path);
  if (result != -ENOENT && result != -EACCES) return result;
  set_path_by_inode(path, file.ino);
  return 0;
}

}  // namespace ahead::run

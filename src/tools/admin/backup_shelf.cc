#include "tools/admin/backup_shelf.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <iostream>
#include <set>
#include <sstream>

#include "base/durable.h"
#include "base/log.h"
#include "fs/content/chunk.h"

namespace ahead::tools {
namespace {

namespace stdfs = std::filesystem;

constexpr std::string_view kWhileNeeded = ".base-", kForGood = ".older-";
constexpr size_t kLabelDigits = 16;
// Lists, relative to its own, the other folders that hold incremental backups which build on these.
constexpr char kDependentsFile[] = ".needed-by";

stdfs::path folder_of(const std::string& path) {
  std::error_code ignored;
  return stdfs::weakly_canonical(stdfs::absolute(path, ignored), ignored).parent_path();
}

std::string label_of(const Hash& fingerprint) {
  return to_hex(fingerprint).substr(0, kLabelDigits);
}

// Empty unless the name is from name_while_needed().
std::string label_in(const std::string& name) {
  const size_t at = name.rfind(kWhileNeeded);
  const bool is_kept = at != name.npos && name.size() == at + kWhileNeeded.size() + kLabelDigits;
  return is_kept ? name.substr(at + kWhileNeeded.size()) : "";
}

Result<std::set<stdfs::path>> dependent_folders(const stdfs::path& shelf) {
  const auto text = read_file(shelf / kDependentsFile);
  if (!text && text.error().code != ENOENT) return text.error();
  std::set<stdfs::path> folders;
  std::istringstream lines(text ? *text : "");
  for (std::string line; std::getline(lines, line);)
    folders.insert((shelf / line / "").lexically_normal().parent_path());
  return folders;
}

// What the files in some folders need.
class Needs {
 public:
  // Returns false if it shows no backup.
  bool add_folder(const stdfs::path& folder) {
    const auto names = list_folder(folder);
    bool has_backup = false;
    for (const std::string& name : names ? *names : std::vector<std::string>())
      has_backup |= add_file(folder / name);
    // Its disk may not be mounted, and then the folder is absent or a bare mount point.
    if (!has_backup) newest_unread_ = INT64_MAX;
    return has_backup;
  }

  // A file that could not be read may build on any backup that is no younger.
  bool include(const std::string& label, const struct stat& backup) const {
    return labels_.contains(label) || newest_unread_ >= backup.st_mtime;
  }

 private:
  // Returns whether it is a backup that can be read.
  bool add_file(const std::string& path) {
    struct stat status;
    if (::stat(path.c_str(), &status) != 0) {
      if (errno != ENOENT) newest_unread_ = INT64_MAX;
      return false;
    }
    if (!S_ISREG(status.st_mode)) return false;
    const auto file = BackupReader::open(path);
    if (!file && file.error().code == EINVAL) return false;
    const auto head = file ? file->first_piece() : file.error();
    if (head) labels_.insert(label_of(head->base));
    if (!head) newest_unread_ = std::max(newest_unread_, status.st_mtime);
    return bool(head);
  }

  std::set<std::string> labels_;
  time_t newest_unread_ = INT64_MIN;
};

}  // namespace

Result<BackupReader> find_on_shelf(const std::string& path, const Hash& fingerprint) {
  auto named = BackupReader::open(path);
  if (named && named->has_fingerprint(fingerprint)) return named;
  const std::string own_name = stdfs::path(path).filename();
  const auto names = list_folder(folder_of(path));
  for (const std::string& name : names ? *names : std::vector<std::string>()) {
    if (label_in(name) != label_of(fingerprint) && !name.starts_with(concat(own_name, kForGood)))
      continue;
    auto kept = BackupReader::open(folder_of(path) / name);
    if (!kept || !kept->has_fingerprint(fingerprint)) continue;
    std::cerr << path << " has been replaced, so " << name << " is read instead." << std::endl;
    return kept;
  }
  return named ? Error{ESTALE, "it is damaged or has been replaced"} : named.error();
}

std::string name_while_needed(const BackupReader& backup) {
  return concat(backup.path(), kWhileNeeded, label_of(backup.fingerprint()));
}

std::string name_for_good(const BackupReader& backup) {
  for (int number = 1;; number++) {
    const std::string name = concat(backup.path(), kForGood, number);
    if (struct stat status; ::lstat(name.c_str(), &status) != 0) return name;
  }
}

Status note_dependent(const std::string& base, const std::string& path) {
  const stdfs::path shelf = folder_of(base), folder = folder_of(path);
  if (folder == shelf) return {};
  const auto known = dependent_folders(shelf);
  AHEAD_TRY(known);
  if (known->contains(folder)) return {};
  const std::string list = shelf / kDependentsFile;
  const auto file = open_file(list, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_NONBLOCK, 0644);
  AHEAD_TRY(file);
  if (struct stat status; ::fstat(file->get(), &status) != 0 || status.st_nlink != 1)
    return Error{EEXIST, list + " is a link to another file"};
  AHEAD_TRY(write_all(file->get(), folder.lexically_relative(shelf).string() + "\n"));
  AHEAD_TRY(sync_path(list));
  return sync_path(shelf);
}

Status clear_shelf(const std::string& path) {
  const stdfs::path shelf = folder_of(path);
  auto folders = dependent_folders(shelf);
  AHEAD_TRY(folders);
  folders->insert(shelf);
  // One that goes may have been the last to need another.
  for (bool has_removed = true; std::exchange(has_removed, false);) {
    auto names = list_folder(shelf);
    AHEAD_TRY(names);
    std::erase_if(*names, [](const std::string& name) { return label_in(name).empty(); });
    if (names->empty()) break;
    Needs needs;
    for (const stdfs::path& folder : *folders) {
      if (needs.add_folder(folder)) continue;
      std::cerr << "Replaced backups are kept, since " << folder.string()
                << " shows none that can be read, and may not be mounted. If its backups are gone, "
                << "delete its line in " << (shelf / kDependentsFile).string() << "." << std::endl;
    }
    for (const std::string& name : *names) {
      const std::string kept = shelf / name;
      struct stat status;
      if (::lstat(kept.c_str(), &status) != 0 || needs.include(label_in(name), status)) continue;
      const auto backup = BackupReader::open(kept);
      if (!backup || label_of(backup->fingerprint()) != label_in(name)) continue;
      if (::unlink(kept.c_str()) != 0) return system_error("removing " + kept);
      has_removed = true;
    }
  }
  return {};
}

}  // namespace ahead::tools

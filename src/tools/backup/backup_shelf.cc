#include "tools/backup/backup_shelf.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <iostream>
#include <random>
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
constexpr char kIdFile[] = ".folder-id";
// Earlier releases listed the dependent folders here, by their paths alone.
constexpr char kListOfPaths[] = ".needed-by";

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

// A copy of a folder gets another id, since the two go their own ways from then on. No copy keeps
// a file's birth time.
Result<std::string> id_of(const stdfs::path& folder) {
  const auto text = read_file(folder / kIdFile);
  AHEAD_TRY(text);
  const auto birth = file_birth(folder / kIdFile);
  AHEAD_TRY(birth);
  return label_of(hash_chunk(concat(*text, birth->inode, " ", birth->time)));
}

// Does nothing if the name is taken. Others may write to the folder, so it follows no link.
Status make_small_file(const stdfs::path& path, const std::string& text) {
  const auto file = open_file(path, O_WRONLY | O_CREAT | O_EXCL, 0644);
  if (!file && file.error().code == EEXIST) return {};
  AHEAD_TRY(file);
  AHEAD_TRY(write_all(file->get(), text));
  AHEAD_TRY(sync_path(path));
  return sync_path(path.parent_path());
}

std::string start_of_notes_on(const std::string& label) { return ".needed-" + label + "-by-"; }

// Nothing tells which disk was at those paths, so only the operator can remove these notes. Later
// backups are not held by them.
Status turn_list_into_notes(const stdfs::path& shelf, const std::string& newest) {
  const auto names = list_folder(shelf);
  AHEAD_TRY(names);
  for (const std::string& name : *names) {
    struct stat status;
    if (name == newest || name.starts_with(kListOfPaths) ||
        ::stat((shelf / name).c_str(), &status) != 0 || !S_ISREG(status.st_mode))
      continue;
    // A file that cannot be read has no label yet, and keeps a copy of the list until it has.
    const stdfs::path own_list = shelf / concat(kListOfPaths, "-", status.st_ino);
    auto text = read_file(shelf / kListOfPaths);
    if (!text && text.error().code == ENOENT) text = read_file(own_list);
    if (!text && text.error().code == ENOENT) continue;
    AHEAD_TRY(text);
    const auto backup = BackupReader::open(shelf / name);
    if (!backup && backup.error().code != EINVAL) AHEAD_TRY(make_small_file(own_list, *text));
    if (!backup) continue;
    std::istringstream lines(*text);
    for (std::string line; std::getline(lines, line);) {
      const std::string note =
          start_of_notes_on(label_of(backup->fingerprint())) + label_of(hash_chunk(line));
      AHEAD_TRY(make_small_file(shelf / note, line));
    }
    AHEAD_TRY(remove_tree(own_list));
  }
  return remove_tree(shelf / kListOfPaths);
}

// What the files in a folder need.
class Needs {
 public:
  explicit Needs(const stdfs::path& folder) {
    const auto names = list_folder(folder);
    for (const std::string& name : names ? *names : std::vector<std::string>())
      has_backup_ |= add_file(folder / name);
  }

  bool has_backup() const { return has_backup_; }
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
  bool has_backup_ = false;
};

// Returns whether the note on the replaced backup `kept` still holds, and removes it if not.
Result<bool> check_note(const stdfs::path& note, const std::string& kept, const struct stat& status,
                        std::set<std::string>& warnings) {
  const auto text = read_file(note);
  AHEAD_TRY(text);
  const stdfs::path folder = (note.parent_path() / *text).lexically_normal();
  const auto id = id_of(folder);
  const Needs needs(folder);
  if (!id || !note.string().ends_with(*id) || !needs.has_backup()) {
    warnings.insert(concat(kept, " is kept for backups that were in ", folder.string(),
                           ", whose disk may not be mounted. If they are gone for good, remove ",
                           note.string(), "."));
    return true;
  }
  if (needs.include(label_in(kept), status)) return true;
  AHEAD_TRY(remove_tree(note));
  return false;
}

// Returns whether it has removed any.
Result<bool> remove_unneeded(const stdfs::path& shelf, std::set<std::string>& warnings) {
  const auto names = list_folder(shelf);
  AHEAD_TRY(names);
  std::optional<Needs> needs;
  bool has_removed = false;
  for (const std::string& name : *names) {
    const std::string kept = shelf / name, label = label_in(name);
    struct stat status;
    if (label.empty() || ::lstat(kept.c_str(), &status) != 0) continue;
    // A backup that was interrupted may not have given it its successor.
    const std::string successor = kept.substr(0, kept.rfind(kWhileNeeded));
    if (::access(successor.c_str(), F_OK) != 0) continue;
    if (!needs) needs.emplace(shelf);
    bool is_needed = !needs->has_backup() || needs->include(label, status);
    for (const std::string& note : *names) {
      if (!note.starts_with(start_of_notes_on(label))) continue;
      const auto holds = check_note(shelf / note, kept, status, warnings);
      AHEAD_TRY(holds);
      is_needed |= *holds;
    }
    if (is_needed) continue;
    const auto backup = BackupReader::open(kept);
    if (!backup || label_of(backup->fingerprint()) != label) continue;
    if (::unlink(kept.c_str()) != 0) return system_error("removing " + kept);
    has_removed = true;
  }
  return has_removed;
}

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

Status note_dependent(const BackupReader& base, const std::string& path) {
  const stdfs::path shelf = folder_of(base.path()), folder = folder_of(path);
  if (folder == shelf) return {};
  std::random_device random;
  AHEAD_TRY(make_small_file(folder / kIdFile, concat(random(), "-", random(), "\n")));
  const auto id = id_of(folder);
  AHEAD_TRY(id);
  return make_small_file(shelf / (start_of_notes_on(label_of(base.fingerprint())) + *id),
                         folder.lexically_relative(shelf));
}

Status clear_shelf(const std::string& path) {
  const stdfs::path shelf = folder_of(path);
  AHEAD_TRY(turn_list_into_notes(shelf, stdfs::path(path).filename()));
  std::set<std::string> warnings;
  // One that goes may have been the last to need another.
  for (bool has_removed = true; has_removed;)
    AHEAD_TRY(assign(has_removed, remove_unneeded(shelf, warnings)));
  for (const std::string& warning : warnings) std::cerr << warning << std::endl;
  return {};
}

}  // namespace ahead::tools

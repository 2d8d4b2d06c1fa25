#include "tools/transfer/source_mounts.h"

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "fs/content/chunk.h"
#include "wire/local/mount_table.h"

namespace ahead::tools {

Result<SourceMounts> SourceMounts::find(const std::string& source, const std::string& copy) {
  using std::filesystem::path;
  SourceMounts found;
  const auto mounts = list_mounts_of_type(kAnyMountType);
  AHEAD_TRY(mounts);
  for (const MountEntry& mount : *mounts) {
    if (mount.point != source && is_within(mount.point, source))
      found.present_.insert(copy / path(mount.point).lexically_relative(source));
  }
  const char* const home = std::getenv("HOME");
  if (!home) return found;
  found.file_ =
      concat(home, "/.local/state/ahead/mirrors/", to_hex(hash_chunk(source + '\0' + copy)));
  const auto text = read_file(found.file_);
  if (!text) {
    // A home that is closed cannot have been written to either.
    const int why = text.error().code;
    if (why == ENOENT || why == ENOTDIR || why == EACCES) return found;
    return text.error();
  }
  std::istringstream paths(*text);
  for (std::string one; std::getline(paths, one, '\0');) found.earlier_.insert(one);
  return found;
}

std::set<std::string> SourceMounts::missing() const {
  std::set<std::string> gone;
  std::ranges::set_difference(earlier_, present_, std::inserter(gone, gone.end()));
  return gone;
}

std::string SourceMounts::folder() const {
  const std::filesystem::path notes = std::filesystem::path(file_).parent_path();
  std::error_code closed;
  if (file_.empty() || (present_ == earlier_ && !std::filesystem::exists(notes, closed))) return {};
  return std::filesystem::weakly_canonical(std::filesystem::absolute(notes, closed), closed);
}

Status SourceMounts::remember() const {
  if (present_ == earlier_) return {};
  if (file_.empty()) return Error{ENOENT, "HOME is not set"};
  std::string text;
  for (const std::string& one : present_) text += one + '\0';
  AHEAD_TRY(make_folder(std::filesystem::path(file_).parent_path()));
  return replace_file(file_, text);
}

}  // namespace ahead::tools

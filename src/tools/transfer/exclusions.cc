#include "tools/transfer/exclusions.h"

#include <fnmatch.h>

#include <algorithm>

#include "fs/snapshot.h"

namespace ahead::tools {

bool is_filers_snapshots(const TreeEntry& entry) {
  return entry.inode.is_folder() && entry.name() == kSnapshotsFolder;
}

// A pattern that silently matched nothing would have a mirror delete what it was meant to protect.
Result<Exclusions> Exclusions::parse(const std::vector<std::string>& patterns) {
  Exclusions all;
  for (const std::string& text : patterns) {
    const auto mistake = [&](const char* why) {
      return Error{EINVAL, "the pattern '" + text + "' " + why};
    };
    if (text.find("**") != std::string::npos)
      return mistake("has **: leave that out, since a pattern matches at any depth");
    std::string glob = std::filesystem::path(text).relative_path().lexically_normal();
    if (glob.ends_with('/')) glob.pop_back();
    if (glob.empty() || glob == "." || (glob + "/").starts_with("../"))
      return mistake("names nothing inside the folder");
    all.patterns_.push_back({.glob = glob,
                             .starts_at_top = text.starts_with('/') || text.starts_with("./"),
                             .is_for_folders = text.ends_with('/')});
  }
  return all;
}

bool Exclusions::cover(const TreeEntry& entry, const std::string& top) const {
  const std::string& path = entry.path;
  return std::ranges::any_of(patterns_, [&](const Pattern& pattern) {
    if (pattern.is_for_folders && !entry.inode.is_folder()) return false;
    for (size_t slash = top == "/" ? 0 : top.size(); slash != std::string::npos;
         slash = path.find('/', slash + 1)) {
      if (::fnmatch(pattern.glob.c_str(), &path[slash + 1], FNM_PATHNAME) == 0) return true;
      if (pattern.starts_at_top) break;
    }
    return false;
  });
}

}  // namespace ahead::tools

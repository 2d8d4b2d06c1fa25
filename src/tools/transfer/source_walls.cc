#include "tools/transfer/source_walls.h"

#include "tools/transfer/copy_rights.h"

namespace ahead::tools {
namespace {

std::string_view above(std::string_view path) { return path.substr(0, path.rfind('/')); }

}  // namespace

Status SourceWalls::look_again(const std::set<std::string>& paths) {
  std::set<std::string_view> seen;
  TreeEntries folders;
  for (std::string_view path : paths) {
    for (; !path.empty() && seen.insert(path).second; path = above(path)) {
      if (const auto found = listed_.find(path); found != listed_.end())
        folders.push_back(found->second);
    }
  }
  const std::vector<Result<TreeEntry>> looks = source_.look_again(folders);
  for (size_t i = 0; i < folders.size(); i++) {
    const TreeEntry& listed = folders[i];
    if (const Result<TreeEntry>& now = looks[i]; !now) {
      const int code = now.error().code;
      if (code == kTransferBroken) return now.error();
      if (code != ENOENT && code != ESTALE) changed_.emplace(listed.path, now.error());
    } else if (lets_more_people_in(*now, listed) || now->inode.parent != listed.inode.parent) {
      changed_.emplace(
          listed.path,
          Error{ESTALE,
                listed.path + ": it was closed or moved meanwhile, so its copy stays unfinished"});
    }
  }
  return {};
}

Status SourceWalls::check(const std::string& path) const {
  for (std::string_view way = path; !way.empty() && !changed_.empty(); way = above(way)) {
    if (const auto found = changed_.find(way); found != changed_.end()) return found->second;
  }
  return {};
}

}  // namespace ahead::tools

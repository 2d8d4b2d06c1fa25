// A folder's copy gets the rights that were listed with its parent, and what is read from it hours
// later. If it has been closed in between, that may be what nobody else could ever see.
#pragma once

#include <map>
#include <set>

#include "tools/transfer/tree.h"

namespace ahead::tools {

class SourceWalls {
 public:
  explicit SourceWalls(Tree& source) : source_(source) {}

  void note(const TreeEntry& folder) { listed_.emplace(folder.path, folder); }
  // Looks at each noted folder on the way to these paths, after something has been read there.
  Status look_again(const std::set<std::string>& paths);
  // Fails if one on the way to that path has been found closed, or moved.
  Status check(const std::string& path) const;

 private:
  Tree& source_;
  std::map<std::string, TreeEntry, std::less<>> listed_;
  std::map<std::string, Error, std::less<>> changed_;
};

}  // namespace ahead::tools

// The names that a transfer neither copies nor deletes. See docs/operate/moving-in.md.
#pragma once

#include "tools/transfer/tree.h"

namespace ahead::tools {

// Where a filer shows its snapshots, each of which is another copy of the whole tree.
bool is_filers_snapshots(const TreeEntry& entry);

class Exclusions {
 public:
  // As rsync reads them: a slash at the start ties a pattern to the top, and one at the end to
  // folders.
  static Result<Exclusions> parse(const std::vector<std::string>& patterns);

  // `top` is the path of the tree that the entry is in.
  bool cover(const TreeEntry& entry, const std::string& top) const;

 private:
  struct Pattern {
    std::string glob;
    bool starts_at_top = false;
    bool is_for_folders = false;
  };

  std::vector<Pattern> patterns_;
};

}  // namespace ahead::tools

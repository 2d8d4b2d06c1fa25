// Which extended attributes a copy gets, of its source's and its own.
#pragma once

#include <map>
#include <tuple>
#include <utility>

#include "tools/transfer/tree.h"
#include "wire/protocol/xattrs.h"

namespace ahead::tools {

Result<Xattrs> xattrs_of(Tree& tree, const TreeEntry& entry);

// Those of `old` whose names `wanted` has too.
Xattrs those_in(const Xattrs& wanted, Xattrs old);

// What only `old` has is kept. Also says whether one of its values has been replaced.
std::pair<Xattrs, bool> lay_over(const Xattrs& wanted, Xattrs old);

// Attributes belong to the inode. So a name that becomes a hard link of another copy cannot keep
// any that only it has.
class LinkedXattrs {
 public:
  LinkedXattrs(Tree& from, Tree& to) : from_(from), to_(to) {}

  void note(const TreeEntry& source, const TreeEntry& copy, const Xattrs& of_copy);
  // Fails if one of `old` would be lost, were its name given to `copy`.
  Status check(const TreeEntry& source, const TreeEntry& copy, const TreeEntry& old);

 private:
  Tree& from_;
  Tree& to_;
  std::map<std::tuple<dev_t, Ino, dev_t>, Xattrs> of_copies_;  // by source, and the copy's device
};

}  // namespace ahead::tools

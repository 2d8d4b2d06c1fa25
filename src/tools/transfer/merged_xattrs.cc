#include "tools/transfer/merged_xattrs.h"

#include <algorithm>

namespace ahead::tools {

Result<Xattrs> xattrs_of(Tree& tree, const TreeEntry& entry) {
  return entry.inode.has_xattrs && !entry.inode.is_symlink() ? tree.xattrs_of(entry) : Xattrs{};
}

Xattrs those_in(const Xattrs& wanted, Xattrs old) {
  std::erase_if(old, [&](const Xattr& one) {
    return std::ranges::count(wanted, one.name, &Xattr::name) == 0;
  });
  return old;
}

std::pair<Xattrs, bool> lay_over(const Xattrs& wanted, Xattrs old) {
  bool replaces = false;
  for (const Xattr& one : wanted) {
    const auto found = std::ranges::find(old, one.name, &Xattr::name);
    if (found == old.end()) {
      old.push_back(one);
    } else {
      replaces |= std::exchange(found->value, one.value) != one.value;
    }
  }
  return {std::move(old), replaces};
}

void LinkedXattrs::note(const TreeEntry& source, const TreeEntry& copy, const Xattrs& of_copy) {
  if (source.inode.is_file() && source.inode.links > 1 && !of_copy.empty())
    of_copies_[{source.device, source.inode.ino, copy.device}] = of_copy;
}

Status LinkedXattrs::check(const TreeEntry& source, const TreeEntry& copy, const TreeEntry& old) {
  if (!source.inode.is_file() || !old.inode.has_xattrs) return {};
  const Result<Xattrs> wanted = xattrs_of(from_, source), own = xattrs_of(to_, old);
  AHEAD_TRY(wanted);
  AHEAD_TRY(own);
  const Xattrs& kept = of_copies_[{source.device, source.inode.ino, copy.device}];
  for (const Xattr& one : *own) {
    const auto same = std::ranges::find(kept, one.name, &Xattr::name);
    if (std::ranges::count(*wanted, one.name, &Xattr::name) > 0 ||
        (same != kept.end() && same->value == one.value))
      continue;
    return Error{EEXIST, old.path + ": as a hard link of " + copy.path +
                             " it would lose its extended attribute " + one.name +
                             "; remove that, or give --mirror"};
  }
  return {};
}

}  // namespace ahead::tools

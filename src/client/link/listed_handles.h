// The handles of the files in trees that tools have listed. The cache takes nothing from those
// listings, and `ahead clone` needs a handle to copy a colleague's file that has been removed
// since.
#pragma once

#include <absl/container/btree_map.h>

#include "wire/protocol/facts.h"

namespace ahead::client {

class ListedHandles {
 public:
  void add(const Facts& facts) {
    for (const Inode& inode : facts.inodes) {
      if (inode.signature != 0 && (handles_.size() < kMostHandles || handles_.contains(inode.ino)))
        handles_[inode.ino] = {inode.ino, inode.version, inode.signature};
    }
  }

  // With those of the files that were made around it. A verdict names only the first file that is
  // missing, so a colleague's `make clean` would otherwise cost a round trip for each.
  std::vector<SignedHandle> around(Ino ino) const {
    constexpr size_t kOnEachSide = 500;
    std::vector<SignedHandle> found;
    auto at = handles_.find(ino);
    if (at == handles_.end()) return found;
    for (size_t i = 0; i < kOnEachSide && at != handles_.begin(); i++) --at;
    for (; at != handles_.end() && found.size() <= 2 * kOnEachSide; ++at)
      found.push_back(at->second);
    return found;
  }

 private:
  // On a shared host, all users share one daemon's memory.
  static constexpr size_t kMostHandles = 4'000'000;

  absl::btree_map<Ino, SignedHandle> handles_;
};

}  // namespace ahead::client

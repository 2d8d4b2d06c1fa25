// Guesses what a program that is going through a tree will look at next, so that its leases can be
// taken ahead of it. `find` and `du` follow readdir's order, `ls -R` and git that of the names, and
// GNU's fts sorts a very wide directory by inode number. A tree may be larger than the table of
// leases, so those that are taken in another order would be given back before they were used.
#pragma once

#include <functional>

#include "client/cache/index.h"

namespace ahead::client {

class WalkOrder {
 public:
  // Those of a folder's subfolders, or else of its other entries, that the cache lists.
  struct Entries {
    Ino folder{};
    bool are_folders = false;
  };
  struct Sorted {
    std::vector<Ino> later, earlier;  // than the one that the program is at
  };

  // If `at` is among them, takes the order in which most of those just before it `were_used`.
  // Otherwise it keeps the last order, and all are later.
  Sorted sort(const Index& index, Entries entries, Ino at = Ino::none,
              const std::function<bool(Ino)>& was_used = {});

 private:
  size_t order_ = 0;
};

}  // namespace ahead::client

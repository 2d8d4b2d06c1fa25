// Keeps each directory's FolderSumRow true: see wire/protocol/folder_stamps.h.
//
// Invariant: a directory that has such a row has at most kMaxNamesInSummedFolder names, and no file
// with more than kMaxLinksOfSummedFile links. So a change to a file costs at most that many rows.
#pragma once

#include <absl/container/btree_set.h>

#include "server/store/schema.h"

namespace ahead::server {

class StateCache;

struct InodeChange {
  const InodeRow* before = nullptr;  // null if there was none
  const InodeRow* after = nullptr;
};

// Every change to an inode passes through here as it is kept, whoever has made it.
void update_folder_sums(StateCache& state, std::span<const InodeChange> changes);

// Adds up directories that clients have stamped, and that have no sum: those from before version
// 13, and those that were too large or had too many links.
class FolderCounter {
 public:
  explicit FolderCounter(StateCache& state) : state_(state) {}

  void request(Ino folder);
  // Does a bounded part, and keeps it.
  void count_some();

 private:
  // Returns the number of names that it has read.
  size_t count(Ino folder);

  StateCache& state_;
  absl::btree_set<Ino> requested_;
};

}  // namespace ahead::server

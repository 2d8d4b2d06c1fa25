// Finds the inodes that have changed between two snapshots, without looking at any other.
//
// Each inode's row says after which snapshot it was last changed, and Table::changed_inodes has the
// key (that snapshot, the inode) for every such row, live or in the history. The sequencer moves
// the key when it overwrites a row, and the sweep erases it with a row of the history. So the index
// is never larger than those tables, and nothing in it needs the earlier snapshot to exist.
//
// A folder's inode changes with its names, and any inode with its extended attributes. So nothing
// need be kept of what has been removed: it is missing from the listing of a changed folder.
//
// The index begins with a volume's first snapshot at version 10. From that one on, each leaves its
// SnapshotMark behind for good, which shows that all changes since then are in the index.
#pragma once

#include <deque>

#include "server/store/state.h"

namespace ahead::server {

class Difference {
 public:
  // For the snapshot whose root is `top`. Nothing if there is none, or unless `since` is that one
  // or an earlier one of this very history.
  static std::optional<Difference> of(const State& state, Ino top, const SnapshotMark& since);

  bool is_done() const { return found_.empty() && from_.empty(); }
  // A changed inode, as the snapshot shows it. Each call does a bounded piece of work, and so may
  // find none.
  std::optional<InodeRow> next();

 private:
  Difference(const State& state, const SnapshotRow& to, SnapshotId since)
      : state_(state), to_(to.id), slot_(to.slot), from_(changed_inode_key(since, Ino::none)) {}

  void read_page();

  const State& state_;
  const SnapshotId to_;
  const SnapshotSlot slot_;
  std::string from_;  // the next key of the index; empty at its end
  std::deque<InodeRow> found_;
};

}  // namespace ahead::server

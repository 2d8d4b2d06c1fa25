#pragma once

#include <absl/container/flat_hash_set.h>

#include "fs/content/walk.h"
#include "server/store/history.h"
#include "server/store/usage.h"

namespace ahead::server {

// Checks that a snapshot's rows agree with each other, and every chunk against its hash, a part at
// a time and in little memory.
class Fsck {
 public:
  explicit Fsck(const State& state) : state_(state) {}

  Findings next();
  bool done() const { return done_; }

 private:
  void check_inode(const InodeRow& row);
  void check_content(const Inode& file);
  void check_homes(const InodeRow& row);
  void check_folder(const Inode& folder);
  bool leads_to_root(Ino folder);
  void check_more_content();
  bool has_done_enough() const;
  void check_usage();
  void check_xattrs(const Inode& inode);
  void check_target(const Inode& symlink);
  void check_name(Ino folder, std::string_view text, const NameRow& name);
  void expect(bool holds, Ino ino, std::string_view otherwise);

  const State& state_;
  const Ino root_ = state_.root();
  Table table_ = Table::inodes;  // then those of snapshots, and then the names
  std::string cursor_;
  bool done_ = false;
  // The file whose content is being checked. A large one takes many calls.
  Inode file_;
  std::optional<TreeWalk> content_;
  // Folders that are known to lead to the root. Without them a deep tree would take quadratic time.
  absl::flat_hash_set<Ino> rooted_;
  size_t rows_read_ = 0;  // in this call
  uint64_t unmatched_homes_ = 0;
  LiveSnapshots snapshots_{state_};
  UsageTally usage_{state_};
  Findings findings_;
};

}  // namespace ahead::server

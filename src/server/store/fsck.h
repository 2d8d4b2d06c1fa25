#pragma once

#include "server/store/state.h"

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
  void check_homes(const InodeRow& row);
  void check_folder(const Inode& folder);
  void check_content(const Inode& inode);
  void check_name(Ino folder, const NameRow& name);
  void expect(bool holds, Ino ino, std::string_view otherwise);

  const State& state_;
  Table table_ = Table::inodes;  // then the names
  std::string cursor_;
  bool done_ = false;
  uint64_t unmatched_homes_ = 0;
  Findings findings_;
};

}  // namespace ahead::server

// What a user may learn. Inode numbers are easy to guess, so one is of use only to its owner and to
// those who could have walked to it: the folders above one of its names must let them search.
#pragma once

#include <array>
#include <functional>

#include "server/store/schema.h"

namespace ahead::server {

// Remembers the folders that it has found open, so it must not outlive one request or batch.
class Reach {
 public:
  // Null if there is no such inode. A row need last only until the next call.
  using Rows = std::function<const InodeRow*(Ino)>;

  Reach(const Identity& user, Rows rows) : user_(user), rows_(std::move(rows)) {}

  bool reaches(const InodeRow& row);
  bool searches(const InodeRow& folder);

 private:
  bool at_hand(const Inode& inode) const { return user_.owns(inode) || inode.ino == Ino::root; }
  bool searches(Ino folder);
  Ino& place_of(Ino folder) { return open_[static_cast<uint64_t>(folder) % open_.size()]; }

  const Identity& user_;
  Rows rows_;
  std::array<Ino, 61> open_{};  // each at its number's place, until another takes it
};

// As in NFS, an owner may always read, and so may one who may run it.
bool may_read_content(const Identity& user, const Inode& inode);

// The inode without its content's hash, if that would give something away.
Inode shown_to(const Identity& user, Inode inode);

}  // namespace ahead::server

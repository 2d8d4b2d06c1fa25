// Follows the log row by row, and keeps a plain copy of the live rows at each snapshot's place in
// it. That copy shares nothing with the history tables, and is what the snapshot must show for
// ever.
#pragma once

#include "sim/servers/history.h"

namespace ahead::sim {

class SnapshotJudge final : public LogWitness {
 public:
  struct Picture {
    std::map<std::pair<Ino, std::string>, Ino> names;
    std::map<Ino, Inode> inodes;
    std::map<Ino, std::string> xattrs;
  };
  struct Taken {
    SnapshotRow row;
    Picture picture;
    bool is_deleted = false;
    bool may_be_deleted = false;  // somebody has asked for that
  };

  void committed(std::string_view entry) override;
  // The file that is made with this number must start as a copy of that one.
  void expect_copy(Ino ino, const Inode& original) { originals_[ino] = original; }

  const Picture& live() const { return live_; }
  std::map<std::string, Taken>& snapshots() { return snapshots_; }
  void check_the_end() const;

 private:
  void follow(const Row& row);
  void follow_inode(Ino ino, const std::optional<InodeRow>& row);
  void follow_snapshot(SnapshotSlot slot, const std::optional<SnapshotRow>& row);
  void check(const Taken& snapshot) const;
  void check_difference(const Taken& earlier, const Taken& later) const;

  MemoryStore store_;
  Picture live_;
  std::map<std::string, Taken> snapshots_;
  std::map<QuotaId, UsageRow> usage_;
  std::map<Ino, Inode> originals_;
};

}  // namespace ahead::sim

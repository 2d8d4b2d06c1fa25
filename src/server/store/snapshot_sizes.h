// What deleting each snapshot by itself would free: the blocks that it alone leads to.
//
// A first pass notes the blocks of the inodes that just one snapshot shows. A second strikes out
// those that anything else leads to, such as a later version of the file, a clone or a copy. With
// more blocks than it cares to remember it keeps a sample, by their hashes, and gives an estimate.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "server/store/history.h"

namespace ahead::server {

class SnapshotSizes {
 public:
  // The state must not be changing.
  explicit SnapshotSizes(const State& state, size_t most_blocks = 2'000'000)
      : state_(state), most_blocks_(most_blocks) {}

  // Does a bounded part, but for a very large file. The last Reply has `snapshots`.
  Reply next();

 private:
  static constexpr uint8_t kShared = UINT8_MAX;

  struct Block {
    uint32_t bytes = 0;
    uint8_t owner = 0;  // a snapshot's place, or kShared
  };

  void visit(std::string_view key, const InodeRow& row, size_t& work);
  void note(uint64_t block, Block found);

  const State& state_;
  const size_t most_blocks_;
  const LiveSnapshots snapshots_{state_};
  int scan_ = 0;  // each pass goes through two tables
  std::string cursor_;
  absl::flat_hash_map<uint64_t, Block> blocks_;
  absl::flat_hash_set<std::tuple<uint64_t, int, uint8_t>> entered_;  // index chunks, by owner
  uint64_t one_in_ = 1;
};

}  // namespace ahead::server

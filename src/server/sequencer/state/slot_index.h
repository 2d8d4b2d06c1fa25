#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "server/sequencer/state/prefetch.h"

namespace ahead::server {

// Leads from hashes to the numbers of slots. It is laid out so that one line of memory, whose
// address follows from the hash alone, nearly always has the answer: see RowCache::warm().
class SlotIndex {
 public:
  static constexpr uint32_t kNone = UINT32_MAX;

  void warm(uint64_t hash) const {
    const Shard& shard = shard_of(hash);
    prefetch(&shard[hash & (shard.size() - 1)]);
  }

  // The first with this hash, or with one much like it, that `accepts` holds for; or kNone.
  uint32_t find(uint64_t hash, const auto& accepts) const {
    const Shard& shard = shard_of(hash);
    for (size_t at = hash;; at++) {
      const Cell cell = shard[at & (shard.size() - 1)];
      if (cell.slot == kNone || (cell.hash == uint32_t(hash) && accepts(cell.slot)))
        return cell.slot;
    }
  }

  void insert(uint64_t hash, uint32_t slot);
  void erase(uint64_t hash, uint32_t slot);  // which is here

 private:
  // Growing one of many small tables causes no pause that matters.
  static constexpr size_t kShards = 64;

  struct Cell {
    uint32_t hash = 0;
    uint32_t slot = kNone;
  };
  // Its size is a power of two, and it is at most half full.
  using Shard = std::vector<Cell>;

  static size_t number_of(uint64_t hash) { return (hash >> 32) % kShards; }
  const Shard& shard_of(uint64_t hash) const { return shards_[number_of(hash)]; }
  static void place(Shard& shard, Cell cell);

  std::vector<Shard> shards_{kShards, Shard(2)};
  std::array<uint32_t, kShards> counts_{};
};

}  // namespace ahead::server

#include "server/sequencer/state/slot_index.h"

#include <utility>

namespace ahead::server {

void SlotIndex::place(Shard& shard, Cell cell) {
  size_t at = cell.hash;
  while (shard[at &= shard.size() - 1].slot != kNone) at++;
  shard[at] = cell;
}

void SlotIndex::insert(uint64_t hash, uint32_t slot) {
  Shard& shard = shards_[number_of(hash)];
  if (++counts_[number_of(hash)] > shard.size() / 2) {
    for (const Cell cell : std::exchange(shard, Shard(2 * shard.size()))) {
      if (cell.slot != kNone) place(shard, cell);
    }
  }
  place(shard, {uint32_t(hash), slot});
}

void SlotIndex::erase(uint64_t hash, uint32_t slot) {
  Shard& shard = shards_[number_of(hash)];
  counts_[number_of(hash)]--;
  const size_t mask = shard.size() - 1;
  size_t gap = hash & mask;
  while (shard[gap].slot != slot) gap = (gap + 1) & mask;
  // Those that were pushed past the gap move back into it.
  for (size_t at = (gap + 1) & mask; shard[at].slot != kNone; at = (at + 1) & mask) {
    if (((at - shard[at].hash) & mask) < ((at - gap) & mask)) continue;
    shard[std::exchange(gap, at)] = shard[at];
  }
  shard[gap] = {};
}

}  // namespace ahead::server

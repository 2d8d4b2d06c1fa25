// Gives the room of erased chunks back to the disk, and moves older content into packs. Both read
// only the chunks that they copy. Entries may be applied meanwhile, but no sweep may run.
//
// A crash may come at any step. A chunk gets its new place by an ordinary row, and the old bytes go
// only once every such row is durable. Whatever is left over is garbage to the next collection.
#pragma once

#include "server/store/store.h"

namespace ahead::server {

struct PackUse {
  PackId id{};
  uint64_t bytes = 0, live_bytes = 0;
  bool has_strays = false;
};

// The packs that are worth copying, the cheapest first. `room` is what users may still fill.
std::vector<PackUse> choose_packs(std::vector<PackUse> packs, uint64_t room);
// How much garbage may stay, since removing it means copying what is live beside it.
uint64_t tolerated_garbage(uint64_t live_bytes, uint64_t room);

// Copies the remaining chunks out of the emptiest packs, and removes those. It leaves those for
// which the disk has no room yet, so call it again once retired packs have gone. ECANCELED once
// `stop` is set.
Status collect_packs(Store& store, const std::atomic<bool>& stop);
// For a closed store whose disk may be too full to open it: removes the packs that no row names.
Status remove_unused_packs(const std::string& folder);

// Whether RocksDB's blob files hold whole chunks, which are from before packs.
bool has_chunks_to_migrate(const Store& store, const std::atomic<bool>& stop);
// Moves as many of them into packs as the disk has ample room for. True if it is worth calling
// again before the next sweep. Sweep first: RocksDB cannot get past a damaged blob, even a dead
// chunk's.
// `patience` is for readers who still see the old copies.
Result<bool> migrate_to_packs(Store& store, Clock::duration patience, std::atomic<bool>& stop);

}  // namespace ahead::server

#pragma once

#include <atomic>

#include "server/store/store.h"

namespace ahead::server {

struct Swept {
  uint64_t live_bytes = 0;
  uint64_t dead_bytes = 0;
  uint64_t live_table_bytes = 0;  // what the live chunks take in RocksDB, packs aside
  bool has_chunks_to_migrate = false;
};

enum class AtLoss : uint8_t { report_damage, only_give_up };

// Erases the chunks that no inode or snapshot leads to, and checks that every other is there,
// while entries go on being applied. Of a file's blocks in packs it reads only those under
// suspicion: scrub.h reads the rest. Then it gives the room back: see collection.h.
//
// An entry carries each chunk that it
// newly refers to, even one that the store has, so whatever was dead at the snapshot and has not
// been written since is still dead. EAGAIN if this is a bad moment, ECANCELED once `stop` is set,
// ENOSPC if it cannot keep its marks on the disk.
// A live chunk of which no server has a sound copy ends it with EIO.
Result<Swept> sweep(Store& store, std::atomic<bool>& stop, AtLoss at_loss = AtLoss::report_damage);

// Is told of a chunk that is missing or damaged, and returns its sound bytes if it can get them.
using MendChunk = std::function<std::optional<std::string>(const Hash&)>;

// Reads every live chunk, and every block of every table, but erases nothing. Entries may be
// applied meanwhile. EIO for any damage but to a chunk's bytes.
// With `doubted`, the caller has checked the packs, and only those of their chunks are read again.
Status verify(Store& store, const std::atomic<bool>& stop, const MendChunk& mend,
              const HashSet* doubted = nullptr);

}  // namespace ahead::server

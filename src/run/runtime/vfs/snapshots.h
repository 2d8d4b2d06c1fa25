// Keeps a process that is still in a deleted snapshot out of the next one in that slot, whose files
// have the same numbers: see fs/snapshot.h. Its descriptors and its working folder remember which
// snapshot they are in.
#pragma once

#include "run/runtime/vfs/facts.h"

namespace ahead::run {

// 0 for a file that is in no snapshot.
long guess_snapshot_id(Ino file, uint32_t& id);
// -ESTALE if the folder, which a path starts from, has been in another snapshot than it is now.
long require_snapshot(Ino folder, uint32_t id);
// Whether the call reads a descriptor whose file the cache has from a later snapshot. The cache
// never goes back, so this can be asked afterwards.
bool reads_deleted_snapshot(const SyscallArgs& call);

}  // namespace ahead::run

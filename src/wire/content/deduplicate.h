// Leaves out of a batch the written bytes that the server has already. A hash alone must not get
// anybody a chunk, so each omission proves that the client holds the bytes themselves.
#pragma once

#include "fs/content/block_hashes.h"
#include "wire/protocol/messages.h"

namespace ahead::inline wire {

// Empty if nothing can be left out.
std::optional<DeduplicatedBatch> deduplicate(const Batch& batch, BlockHashes& hashes,
                                             const std::function<bool(const Hash&)>& server_has);

// If a chunk is missing or a proof is wrong, the result is a batch that will be skipped.
Batch restore_duplicates(const DeduplicatedBatch& deduplicated, const ChunkSource& source);

}  // namespace ahead::inline wire

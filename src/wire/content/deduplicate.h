// Leaves out of a batch the written blocks that the server has already.
//
// Whether such a batch passes is an answer, and it must not say whether somebody else has stored
// those bytes: trying a million candidates would find the six-digit key in a colleague's private
// file. So an omission names a place in a file that its sender may read, and the server looks for
// the block there and nowhere else. It is a copy within the server, like NFS's COPY.
#pragma once

#include "fs/content/block_hashes.h"
#include "wire/protocol/messages.h"

namespace ahead::inline wire {

// Where the server is likely to find a chunk, if anywhere.
using FindOrigin = std::function<std::optional<ChunkOrigin>(const Hash&)>;

// Empty if nothing can be left out.
std::optional<DeduplicatedBatch> deduplicate(const Batch& batch, BlockHashes& hashes,
                                             const FindOrigin& find_origin);

// `read` gives the bytes of an omission. If it fails, the result is a batch that will be skipped.
Batch restore_duplicates(const DeduplicatedBatch& deduplicated,
                         const std::function<std::optional<std::string>(const Omission&)>& read);

}  // namespace ahead::inline wire

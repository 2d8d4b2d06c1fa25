#pragma once

#include <unordered_map>
#include <vector>

#include "fs/blocks.h"
#include "fs/content/chunk.h"

namespace ahead::inline fs {

struct Tree {
  Hash root;
  int height = 0;
};

// Counts blocks that are not holes. A batch can copy a large file thousands of times, so this
// remembers how many lie below each index chunk.
class BlockCounter {
 public:
  explicit BlockCounter(ChunkSource source) : source_(std::move(source)) {}

  Result<uint64_t> count(const Tree& tree);

 private:
  const ChunkSource source_;
  // By height, since the same bytes mean other things at another.
  std::unordered_map<Hash, uint64_t> known_[height_for(kMaxFileSize) + 1];
};

struct BlockDifference {
  std::vector<uint64_t> filled;  // the blocks that were holes and are not, in order
  uint64_t emptied = 0;
};

// Adds how the holes of two trees differ. It reads only the index chunks that differ, and leaves
// those that have been dropped whole to `counter`.
Status compare_holes(const Tree& before, const Tree& after, const ChunkSource& source,
                     BlockCounter& counter, BlockDifference& found, uint64_t first_block = 0);

}  // namespace ahead::inline fs

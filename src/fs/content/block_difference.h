#pragma once

#include "fs/content/chunk.h"

namespace ahead::inline fs {

struct Tree {
  Hash root;
  int height = 0;
};

// Is given a block's number, and whether it is the second tree that has bytes there.
using BlockVisitor = std::function<void(uint64_t block, bool is_filled)>;

// Visits, in order, each block that is a hole in just one of two trees. It reads only the index
// chunks that differ.
Status visit_changed_holes(const Tree& before, const Tree& after, const ChunkSource& source,
                           const BlockVisitor& visit, uint64_t first_block = 0);

}  // namespace ahead::inline fs

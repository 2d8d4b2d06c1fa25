#pragma once

#include "fs/content/walk.h"

namespace ahead {

// A file's bytes in that range, which is cut short at its end.
inline Result<std::string> read_range(const ChunkSource& source, const Hash& root, uint64_t size,
                                      uint64_t offset, uint64_t length) {
  std::string bytes(std::min(length, size - std::min(offset, size)), '\0');
  TreeWalk walk(root, size, offset, length);
  while (const auto node = walk.next()) {
    auto chunk = source(node->hash);
    AHEAD_TRY(chunk);
    if (node->height > 0) {
      walk.enter(*node, *chunk);
      continue;
    }
    const uint64_t from = std::max(offset, node->offset);
    if (from - node->offset >= chunk->size()) continue;
    chunk->copy(&bytes[from - offset], bytes.size() - (from - offset), from - node->offset);
  }
  return bytes;
}

}  // namespace ahead

// A file's bytes are a hash tree of immutable chunks. A leaf holds one block; an index chunk holds
// the hashes of its children. The file's size alone fixes the height, so a file of one block is
// just that chunk. Every chunk is stored without its trailing zeros, which makes holes free and
// gives equal content an equal root however it was written.
#pragma once

#include <cstdint>

#include "base/limits.h"

namespace ahead::inline fs {

inline constexpr uint64_t kBlockBytes = 64 * kKiB;
inline constexpr uint64_t kFanOut = 256;
inline constexpr uint64_t kIndexChunkBytes = kFanOut * 32;  // of a full index chunk

// How many bytes of the file a chunk at `height` covers. Leaves are at height 0.
constexpr uint64_t span_at(int height) { return kBlockBytes << (8 * height); }

constexpr int height_for(uint64_t size) {
  int height = 0;
  while (span_at(height) < size) height++;
  return height;
}

// Which child of an index chunk at `height` leads to the byte at `offset`.
constexpr uint64_t child_towards(uint64_t offset, int height) {
  return offset / span_at(height - 1) % kFanOut;
}

}  // namespace ahead::inline fs

#pragma once

#include <cstring>
#include <functional>
#include <string>
#include <string_view>

#include "base/fields.h"
#include "base/result.h"
#include "fs/inode.h"

namespace ahead::inline fs {

enum class ChunkKind : uint8_t {
  whole,  // a file of one block, or a symlink's target
  leaf,   // a block of a longer file
  index,
};

// Its name is not sent: the receiver hashes it, and so cannot be misled.
struct Chunk {
  ChunkKind kind{};
  std::string bytes;

  AHEAD_FIELDS(kind, bytes)
};

std::string_view without_trailing_zeros(std::string_view bytes);

// The name of the chunk that holds `bytes`, whose trailing zeros do not count.
Hash hash_chunk(std::string_view bytes);

// Child number `child` of an index chunk.
Hash child_of(std::string_view index, uint64_t child);

inline std::string_view bytes_of(const Hash& hash) {
  return {reinterpret_cast<const char*>(hash.bytes.data()), hash.bytes.size()};
}
std::string to_hex(const Hash& hash);

// Gives a chunk's bytes. Never asked for the empty chunk.
using ChunkSource = std::function<Result<std::string>(const Hash&)>;
// Takes a new chunk, children before their parent. Never given the empty chunk. `origin` is
// the chunk of which it keeps a part, or else empty.
using ChunkSink = std::function<void(const Hash&, Chunk, const Hash& origin)>;

}  // namespace ahead::inline fs

template <>
struct std::hash<ahead::Hash> {
  size_t operator()(const ahead::Hash& hash) const {
    size_t first = 0;
    std::memcpy(&first, hash.bytes.data(), sizeof first);
    return first;
  }
};

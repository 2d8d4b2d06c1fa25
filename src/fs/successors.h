// A fetch of a version that has gone brings the same bytes of the present one. If a colleague
// appends to the file all the time, the cache has a still later inode before they are here, and a
// reader that went by that would never end. So the client notes which version they belong to, as a
// chunk whose name is made of the request, like those of fs/cached_xattrs.h.
#pragma once

#include <bit>

#include "fs/inode.h"

namespace ahead::inline fs {

// The bytes of such a chunk.
struct Successor {
  Hash root;
  uint64_t size = 0;
  Version version = 0;  // of the content, and later than the one that was asked for
};

inline Hash name_of_successor(Ino ino, Version content_version, uint64_t offset) {
  const auto number = static_cast<uint64_t>(ino);
  // The cache's index goes by the first word.
  const uint64_t spread = std::rotl(number * 0x9e3779b97f4a7c15, 32) +
                          content_version * 0xc2b2ae3d27d4eb4f + offset * 0x165667b19e3779f9;
  return std::bit_cast<Hash>(std::array<uint64_t, 4>{spread, number, content_version, offset});
}

}  // namespace ahead::inline fs

// How a client caches a file's extended attributes: as a chunk, whose name is made of the inode and
// of the access_version at which it had them. Such a chunk never changes, so it needs no
// invalidation, and it is shared, evicted and read like any other. Its name is no hash of its
// bytes, so it is dropped when the cache is checked after a crash.
#pragma once

#include <bit>

#include "fs/access_list.h"

namespace ahead::inline fs {

inline Hash name_of_xattrs(Ino ino, Version access_version) {
  const auto number = static_cast<uint64_t>(ino);
  // The cache's index goes by the first word.
  const uint64_t spread =
      std::rotl(number * 0x9e3779b97f4a7c15, 32) + access_version * 0xc2b2ae3d27d4eb4f;
  return std::bit_cast<Hash>(std::array<uint64_t, 4>{spread, number, access_version, UINT64_MAX});
}

// Each access list is such a chunk too. They come unasked, with their inode.
inline Hash name_of_list(const Inode& inode, ListKind kind) {
  auto words =
      std::bit_cast<std::array<uint64_t, 4>>(name_of_xattrs(inode.ino, inode.access_version));
  const uint64_t which = kind == ListKind::access ? 1 : 2;
  words.front() += which, words.back() -= which;
  return std::bit_cast<Hash>(words);
}

}  // namespace ahead::inline fs

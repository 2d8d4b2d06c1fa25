// A folder's names and their inodes as one blob, an encoded Facts. Whoever is shown the same gets
// the same bytes, so its hash can stand for it, and an office can share it.
#pragma once

#include <span>

#include "wire/protocol/messages.h"

namespace ahead::inline wire {

// `names` are in byte order. Of `inodes`, sorted by number, it takes those that the names lead to.
std::string bundle_of(Ino folder, Version version, const std::vector<Name>& names,
                      std::span<const Inode> inodes);

// Takes the whole listings out of `facts`, with their inodes. Folders' inodes stay, since a cache
// needs one before it can take the folder's names.
std::vector<Digest> take_digests(Facts& facts);

}  // namespace ahead::inline wire

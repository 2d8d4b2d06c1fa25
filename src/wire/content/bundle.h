// A folder's names and their inodes as one blob, an encoded Facts. Whoever is shown the same gets
// the same bytes, so its hash can stand for it, and an office can share it.
#pragma once

#include <span>

#include "wire/protocol/messages.h"

namespace ahead::inline wire {

// `names` are in byte order. Of `inodes`, sorted by number, it takes those that the names lead to
// and the key covers. With the hash of a private file in it, a bundle could be used to test
// guesses.
std::string bundle_of(const OfficeKey& key, Version version, const std::vector<Name>& names,
                      std::span<const Inode> inodes);

// Takes out of `facts` the whole listings that have a key, with their inodes. Folders' inodes stay,
// since a cache needs one before it can take the folder's names.
std::vector<Digest> take_digests(Facts& facts, std::span<const OfficeKey> keys);

}  // namespace ahead::inline wire

// The bytes of the share's files: chunks in the cache's segments, under the overlay's patches.
#pragma once

#include "runtime/files/facts.h"

namespace ahead {

// Guesses the content unless `vouched` already covers it. Returns how many bytes there were.
long read_share(Ino ino, Vouched& vouched, std::span<char> bytes, uint64_t offset);
long read_symlink(const Inode& link, Path& target);

// Fills fresh, writable memory with a private copy of the file, mapping the cache where it can.
long map_share(Ino ino, Vouched& vouched, std::span<char> memory, uint64_t offset);

// Makes a copy in anonymous memory outlast MADV_DONTNEED, as a mapped file does.
long back_by_file(std::span<char> memory);

}  // namespace ahead

// The bytes of the share's files: chunks in the cache's segments, under the overlay's patches.
#pragma once

#include "run/runtime/vfs/facts.h"

namespace ahead::run {

// Guesses the content unless `validated` already covers it. Returns how many bytes there were.
long read_share(Ino ino, ValidatedVersion& validated, std::span<char> bytes, uint64_t offset);
// For a caller that has guessed this version. kRestart if the file has another by now.
long read_version(Ino ino, Version version, std::span<char> bytes, uint64_t offset);
// For fstat. A read after it is at least as new.
long read_status(Ino ino, ValidatedVersion& validated, Inode& inode);
// Returns its length, or an error if the cache lacks it or `room` is too small.
long read_cached_chunk(const Hash& name, std::span<char> room);
long read_symlink(const Inode& link, Path& target);

// Fills fresh, writable memory with a private copy of the file, by mapping the cache. Blocks that
// do not lie together there each take one of the kernel's mappings, which are counted in `pieces`.
// kUseMount if they would be more than `most_pieces`, and the memory is then no longer fresh.
long map_share(Ino ino, ValidatedVersion& validated, std::span<char> memory, uint64_t offset,
               uint32_t most_pieces, uint32_t& pieces);
// The same in one piece, by reading.
long copy_share(Ino ino, ValidatedVersion& validated, std::span<char> memory, uint64_t offset);

// Makes a copy in anonymous memory outlast MADV_DONTNEED, as a mapped file does.
long back_by_file(std::span<char> memory);

}  // namespace ahead::run

// The client's cache as every process of every job reads it: shared memory that only the daemon
// writes. Freestanding, and free of locks and system calls. An answer may be stale, which a guess
// will find out, but it is never torn.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "fs/inode.h"

namespace ahead::inline wire {

// Segments only grow and are then deleted whole, so an open or mapped one stays right.
// A chunk that starts on a page is followed by zeros to a page's end, so it can be mapped. All
// chunks of 16 KiB or more do, and blocks that arrive together lie one after another.
struct ChunkPlace {
  uint32_t segment = 0;
  uint32_t length = 0;
  uint64_t offset = 0;
};

// One name of a listing. Its `length` bytes follow it, then padding to a multiple of 8.
struct ListedName {
  Ino ino{};
  uint8_t type = 0;  // as d_type
  uint8_t length = 0;
  Version seen_at : 48 = 0;  // the daemon's note of when this was true

  std::string_view name() const { return {reinterpret_cast<const char*>(this + 1), length}; }
  size_t bytes() const { return (sizeof *this + length + 7) & ~size_t{7}; }
};

struct Listing {
  Version version = 0;  // the folder's content_version when it held exactly these names
  size_t bytes = 0;     // if this exceeds the buffer, call again with a larger one
};

class CacheView {
 public:
  CacheView() = default;
  // `index` is the whole index file, mapped shared and read-only. Its size never changes.
  explicit CacheView(const void* index) : index_(static_cast<const char*>(index)) {}

  // False if it is not cached.
  bool find_inode(Ino ino, Inode& inode) const;
  // Ino::none if the name is absent; empty if the cache does not know. Not for "." or "..".
  std::optional<Ino> find_name(Ino folder, std::string_view name) const;
  // As Listing::version.
  std::optional<Version> listed_version(Ino folder) const;
  // Fills `buffer`, which is aligned to 8, with ListedNames. Empty unless all names are cached.
  std::optional<Listing> list(Ino folder, std::span<char> buffer) const;
  // Naming the `file` whose root it may be saves touching a far part of the index.
  std::optional<ChunkPlace> find_chunk(const Hash& hash, Ino file = Ino::none) const;

 private:
  const char* index_ = nullptr;
};

}  // namespace ahead::inline wire

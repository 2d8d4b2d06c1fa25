#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "fs/content/block_difference.h"
#include "fs/content/block_hashes.h"
#include "fs/mutation.h"

namespace ahead::inline fs {

// What a Draft does to a sparse file: see fs/holes.h.
struct HoleCount {
  uint64_t holes = 0;            // afterwards
  std::vector<uint64_t> filled;  // the blocks that have bytes and had none, in order
};

// A file's content with changes noted on top. Nothing is read or hashed until finish(), so a block
// is hashed once however often it was written. It borrows the bytes that it is given.
class Draft {
 public:
  Draft() = default;
  Draft(const Hash& root, uint64_t size) : old_root_(root), old_size_(size), size_(size) {}

  // A write, resize or zero that plan() has allowed; or a create, whose data is a symlink's target.
  void apply(const Mutation& mutation);
  void write(uint64_t offset, std::string_view bytes);
  void zero(uint64_t offset, uint64_t length);
  void resize(uint64_t size);
  // Has finish() count the holes. `known` is the Inode::hole_blocks of the old content.
  void count_holes(uint64_t known) { old_holes_ = known; }
  bool counts_holes() const { return old_holes_.has_value(); }

  uint64_t size() const { return size_; }
  // About how many bytes finish() will hash, and not fewer.
  uint64_t bytes_to_hash() const;
  // About how many bytes of index chunks it may read besides, to count the holes.
  uint64_t bytes_to_count() const;
  bool starts_as(const Draft& other) const {
    return old_root_ == other.old_root_ && old_size_ == other.old_size_ &&
           old_holes_ == other.old_holes_;
  }

  // The new root. Reads only the old chunks that are partly kept, and fails only if `source` does.
  Result<Hash> finish(const ChunkSource& source, const ChunkSink& sink,
                      BlockHashes* known = nullptr) const;
  // The same, and it fills in `count` if counts_holes(). For that it reads further index chunks.
  Result<Hash> finish(const ChunkSource& source, const ChunkSink& sink, BlockCounter& counter,
                      HoleCount& count) const;

 private:
  class Builder;

  struct Extent {
    uint64_t end = 0;
    const char* bytes = nullptr;  // null for zeros
  };

  void split_at(uint64_t offset);
  void cover(uint64_t start, Extent extent);

  Hash old_root_;
  uint64_t old_size_ = 0;
  std::optional<uint64_t> old_holes_;
  uint64_t size_ = 0;
  std::map<uint64_t, Extent> extents_;  // by where they start; none overlap
};

}  // namespace ahead::inline fs

// How much room a sparse file takes, for `du`, `tar -S` and quotas.
//
// A file counts at its full size until a change makes a hole in it, as `truncate -s 1G` does. From
// then on, and until it has none left, the servers count its blocks of zeros after each batch. A
// client cannot tell whether an unsaved write fills a hole, and takes it to.
#pragma once

#include <algorithm>

#include "fs/blocks.h"
#include "fs/mutation.h"

namespace ahead::inline fs {

constexpr uint64_t blocks_in(uint64_t size) {
  return size / kBlockBytes + (size % kBlockBytes != 0 ? 1 : 0);
}

// Never 0 unless the file is empty. `tar -S` would not read it at all, and so would miss the stores
// to a mapping that are still in the kernel's pages.
constexpr uint64_t allocated_bytes(const Inode& file) {
  if (file.hole_blocks == 0) return file.size;
  return std::max<uint64_t>((blocks_in(file.size) - file.hole_blocks) * kBlockBytes, 1);
}

// The blocks that it adds to a file of that size without writing to them. A write of no bytes is
// `fallocate`, whose caller wants to pay at once.
inline uint64_t holes_added_by(const Mutation& change, uint64_t size) {
  const bool seeks = change.verb == Verb::write && !change.is_append() && !change.data.empty();
  if (!seeks && change.verb != Verb::resize) return 0;
  const uint64_t end = seeks ? change.offset / kBlockBytes : blocks_in(change.offset);
  return end - std::min(end, blocks_in(size));
}

// The fewest that the file can have after a change of its bytes.
inline uint64_t least_holes_after(const Mutation& change, const Inode& file) {
  const uint64_t blocks = blocks_in(file.size);
  uint64_t first = blocks, end = blocks;  // of those that it writes to or cuts off
  if (change.verb == Verb::resize) first = blocks_in(change.offset);
  if (change.verb == Verb::write && !change.data.empty()) {
    const uint64_t start = change.is_append() ? file.size : change.offset;
    first = start / kBlockBytes;
    end = std::min(blocks, blocks_in(start + change.data.size()));
  }
  const uint64_t lost = std::min(file.hole_blocks, end - std::min(first, end));
  return file.hole_blocks - lost + holes_added_by(change, file.size);
}

}  // namespace ahead::inline fs

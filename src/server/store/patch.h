// A small write makes a whole new block, and new index chunks above it. Appending 100 bytes would
// so cost about 40 KB of log and of disk. Instead, the log carries each such chunk as a patch: its
// differences from the chunk that it replaced. The store keeps it that way too (chunk_writer.h).
// Readers of a State never see a patch.
#pragma once

#include "server/store/schema.h"

namespace ahead::server {

struct PatchRow {
  struct Run {
    uint32_t offset = 0;
    std::string_view bytes;

    AHEAD_FIELDS(offset, bytes)
  };

  Hash base;  // whole, or itself a patch; the empty chunk for a block that is mostly a hole
  uint32_t size = 0;
  std::vector<Run> runs;

  AHEAD_FIELDS(base, size, runs)
};

struct Assembled {
  std::string bytes;
  std::vector<Hash> bases;  // the chunks that it is made from; none if it is kept whole
};

// Gives a row's value: ENOENT if it is absent.
using RowSource = std::function<Result<std::string>(std::string_view key)>;

// ENOENT if it or a base is absent, or too far down. A chunk that is kept both ways is read whole.
Result<Assembled> assemble(const Hash& hash, const RowSource& source);

// Turns the bytes of the patch's base into those of its chunk. False if the patch is malformed.
bool lay_over(const PatchRow& patch, std::string& bytes);

// An encoded PatchRow that turns `base` into `bytes`; nothing if over `most_bytes` differ.
std::optional<std::string> make_patch(std::string_view bytes, const Hash& base_hash,
                                      std::string_view base, size_t most_bytes);

}  // namespace ahead::server

// A small write makes a whole new block, and new index chunks above it. The store keeps each as its
// differences from the chunk that it replaced. Every server chooses that for itself, and readers of
// a State never see it.
#pragma once

#include "server/store/schema.h"

namespace ahead::server {

struct PatchRow {
  struct Run {
    uint32_t offset = 0;
    std::string_view bytes;

    AHEAD_FIELDS(offset, bytes)
  };

  Hash base;  // whole, or itself a patch
  uint32_t size = 0;
  std::vector<Run> runs;

  AHEAD_FIELDS(base, size, runs)
};

struct Assembled {
  std::string bytes;
  std::vector<Hash> bases;  // the chunks that it is made from; none if it is kept whole
  size_t patch_bytes = 0;   // of it and of them
};

// Gives a row's value: ENOENT if it is absent.
using RowSource = std::function<Result<std::string>(std::string_view key)>;

// ENOENT if it or a base is absent, or too far down. A chunk that is kept both ways is read whole.
Result<Assembled> assemble(const Hash& hash, const RowSource& source);

// An encoded PatchRow; nothing if `bytes` are better kept whole.
std::optional<std::string> make_patch(std::string_view bytes, const Hash& base_hash,
                                      const Assembled& base);

}  // namespace ahead::server

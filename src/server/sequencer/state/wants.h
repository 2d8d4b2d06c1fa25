#pragma once

#include <absl/hash/hash.h>

#include "server/store/schema.h"

namespace ahead::server {

// The key has just been written, and is read in the same pieces, or the processor would stall.
inline uint64_t hash_key(std::string_view key) {
  const uint64_t hash = absl::Hash<uint64_t>{}(number_of(key));
  return rest_of(key).empty() ? hash : hash ^ absl::Hash<std::string_view>{}(rest_of(key));
}

// The inodes, names, lease and stream that a batch will ask for. It is only for speed, and is
// worked out before the batch comes to the sequencer's thread.
struct Wants {
  struct Row {
    uint64_t hash = 0;
    uint32_t start = 0;  // of its key
    uint16_t size = 0;
    Table table{};
  };

  static Wants of(const Batch& batch);

  std::string_view key_of(const Row& row) const { return {&keys[row.start], row.size}; }
  size_t bytes() const { return rows.size() * sizeof(Row) + keys.size(); }

  std::vector<Row> rows;
  std::string keys;
};

}  // namespace ahead::server

#pragma once

#include <absl/hash/hash.h>

#include <span>

#include "server/sequencer/stamps/step_digest.h"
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

  // Some of the rows. A large batch's are prefetched a part at a time, with other work in between.
  struct Part {
    std::string_view key_of(const Row& row) const { return {keys + row.start, row.size}; }

    std::span<const Row> rows;
    const char* keys = nullptr;
  };

  static constexpr uint32_t kStepsPerStretch = 16;
  static constexpr size_t kMostRowsWarmedAtOnce = 256;  // more would wait for each other

  // Leaves out the rows of guesses that a stamp stands for.
  static Wants of(const Batch& batch, VolumeId volume = {});
  // Adds those, for the stamps that have `moved`. False if none has.
  bool add_behind_stamps(const Batch& batch, const std::vector<bool>& moved);

  Part part(size_t first = 0, size_t most = SIZE_MAX) const {
    return {std::span(rows).subspan(first, std::min(most, rows.size() - first)), keys.data()};
  }
  // The rows that of() has found for that stretch of steps.
  Part stretch(size_t number) const {
    if (number + 1 >= stretches.size()) return {};
    return part(stretches[number], stretches[number + 1] - stretches[number]);
  }
  size_t bytes() const {
    return rows.size() * sizeof(Row) + keys.size() + stretches.size() * sizeof stretches[0] +
           digest.bytes();
  }

  std::vector<Row> rows;
  std::string keys;
  std::vector<uint32_t> stretches;  // the first row of each
  std::vector<bool> stamped;        // by stamp: the rows behind it are still left out
  StepDigest digest;
};

}  // namespace ahead::server

// A set of byte ranges of one file, in the job's memory. Ranges that touch are joined.
#pragma once

#include <cstdint>
#include <span>

#include "run/state/lock_annotations.h"

namespace ahead::run {

struct ByteRun {
  uint64_t length() const { return end - start; }

  uint64_t start = 0, end = 0;
};

class ByteRuns {
 public:
  // The run that holds this offset, or else the gap between two runs that does.
  struct Place : ByteRun {
    bool is_run = false;
  };

  Place around(uint64_t offset) const;
  // In order.
  std::span<const ByteRun> overlapping(ByteRun range) const;
  uint32_t count() const { return count_; }
  uint64_t bytes() const { return bytes_; }

  // `added` must lie in a gap.
  void add(ByteRun added) REQUIRES_JOB_LOCK;
  void clear() REQUIRES_JOB_LOCK;

 private:
  // The index of the first run that ends after this offset.
  uint32_t first_after(uint64_t offset) const;
  void grow() REQUIRES_JOB_LOCK;

  ByteRun* runs_ = nullptr;
  uint32_t count_ = 0, room_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace ahead::run

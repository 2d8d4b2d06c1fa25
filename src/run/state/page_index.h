#pragma once

#include <cstdint>

#include "base/limits.h"
#include "run/state/lock_annotations.h"

namespace ahead::run {

struct Patch;

// For each page of a file, from the first on, the newest patch that touches it. In the job's heap.
class PageIndex {
 public:
  // How many bytes of the file it spans.
  uint64_t reach() const { return pages_ * kPage; }
  Patch* at(uint64_t offset) const { return newest_[offset / kPage]; }

  // Makes it empty. A reach of 0 frees it.
  void reset(uint64_t reach) REQUIRES_JOB_LOCK;
  void add_newest(Patch& patch);
  void remove_oldest(const Patch& patch);

 private:
  Patch** newest_ = nullptr;
  uint64_t pages_ = 0;
};

}  // namespace ahead::run

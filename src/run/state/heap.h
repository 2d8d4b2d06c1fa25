#pragma once

#include <atomic>
#include <new>

#include "base/limits.h"
#include "run/state/lock_annotations.h"

namespace ahead::run {

// Hands out a part of the job's shared memory in powers of two.
class Heap {
 public:
  void* allocate(size_t bytes) REQUIRES_JOB_LOCK;
  void free(void* block, size_t bytes) REQUIRES_JOB_LOCK;
  // The part of the job's memory that it has ever used. These need no lock.
  size_t start() const;
  size_t end() const { return start() + used_; }

  // Needs no lock: faults in the block that the next allocation of this size is likely to get.
  void touch_next(size_t bytes) const;

  template <class T>
  T& make(size_t extra_bytes = 0) REQUIRES_JOB_LOCK {
    return *new (allocate(sizeof(T) + extra_bytes)) T();
  }
  template <class T>
  void destroy(T& object, size_t extra_bytes = 0) REQUIRES_JOB_LOCK {
    free(&object, sizeof(T) + extra_bytes);
  }

 private:
  struct Block {
    Block* next;
  };

  void* find_block(size_t bytes);
  void* carve(size_t bytes);

  Block* free_[32];
  std::atomic<size_t> used_;
  char* small_;  // small blocks share pages, so that a process faults in few
  char* small_end_;
};

}  // namespace ahead::run

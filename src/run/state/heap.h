#pragma once

#include <atomic>
#include <new>

#include "base/limits.h"
#include "run/state/lock_annotations.h"

namespace ahead::run {

// Hands out a part of the job's shared memory in powers of two; a block of a page or more starts on
// a page. Each size has a list of free blocks, so the usual allocation is a few instructions. Only
// when no fresh memory is left are neighbouring free blocks joined, and large ones split.
class Heap {
 public:
  void* allocate(size_t bytes) REQUIRES_JOB_LOCK;
  void free(void* block, size_t bytes) REQUIRES_JOB_LOCK;
  // The part of the job's memory that it has ever used. These need no lock.
  size_t start() const;
  size_t end() const { return start() + used_; }

  // The journal's cap bounds most of what a job keeps. What it does not should stop growing now.
  bool is_half_full() const { return in_use_ > capacity() / 2; }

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

  size_t capacity() const;
  void* find_block(size_t bytes);
  // Each is null if there is none to be had that way.
  char* take_fresh(size_t bytes);
  char* split_larger(int size_class);
  void add_free(char* start, char* end);
  void join_free_blocks();
  static Block* sorted(Block* list);

  Block* free_[32];
  std::atomic<size_t> used_;
  size_t in_use_;
  char* small_;  // small blocks share pages, so that a process faults in few
  char* small_end_;
};

}  // namespace ahead::run

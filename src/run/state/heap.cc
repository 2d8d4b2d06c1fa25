#include "run/state/heap.h"

#include <algorithm>
#include <bit>

#include "run/state/job.h"
#include "run/state/probes.h"

namespace ahead::run {
namespace {

constexpr size_t kSmallest = 64, kSlab = 64 * kKiB;
// Its beginning shares a page table with the rest.
constexpr size_t kBulkStart = kGiB - 128 * kMiB;

int size_class(size_t bytes) { return std::bit_width(std::max(bytes, kSmallest) - 1); }

}  // namespace

size_t Heap::start() const {
  return this == &job().bulk ? kBulkStart : (sizeof(Job) + kSlab - 1) / kSlab * kSlab;
}

void* Heap::carve(size_t bytes) {
  const size_t at = end();
  used_ += bytes;
  // The caps keep a job far below this. Dying with the lock held ends the job, and loses nothing.
  if (end() > (start() < kBulkStart ? kBulkStart : kJobBytes)) __builtin_trap();
  return reinterpret_cast<char*>(&job()) + at;
}

void* Heap::allocate(size_t bytes) {
  AHEAD_CHECK_JOB_LOCKED();
  void* block = find_block(bytes);
  probe::block_allocated(block, bytes);
  return block;
}

void* Heap::find_block(size_t bytes) {
  const int index = size_class(bytes);
  if (Block* block = free_[index]) {
    free_[index] = block->next;
    return block;
  }
  bytes = size_t{1} << index;
  if (bytes >= kPage) return carve(bytes);
  if (static_cast<size_t>(small_end_ - small_) < bytes) {
    small_ = static_cast<char*>(carve(kSlab));
    small_end_ = small_ + kSlab;
  }
  small_ += bytes;
  return small_ - bytes;
}

void Heap::touch_next(size_t bytes) const {
  touch(__atomic_load_n(&free_[size_class(bytes)], __ATOMIC_RELAXED));
}

void Heap::free(void* block, size_t bytes) {
  AHEAD_CHECK_JOB_LOCKED();
  probe::block_freed(block, bytes);
  Block*& first = free_[size_class(bytes)];
  first = new (block) Block{first};
}

}  // namespace ahead::run

#include "run/state/heap.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "run/state/job.h"
#include "run/state/probes.h"

namespace ahead::run {
namespace {

constexpr size_t kSmallest = 64, kSlab = 64 * kKiB;

int size_class(size_t bytes) { return std::bit_width(std::max(bytes, kSmallest) - 1); }

}  // namespace

size_t Heap::start() const {
  return this == &job().bulk ? kBulkStart : (sizeof(Job) + kSlab - 1) / kSlab * kSlab;
}

size_t Heap::capacity() const {
  return (this == &job().bulk ? kHeapsEnd : kRuntimeCodeOffset) - start();
}

char* Heap::take_fresh(size_t bytes) {
  if (bytes >= kPage) {
    if (used_ + bytes > capacity()) return nullptr;
    return reinterpret_cast<char*>(&job()) + start() + used_.fetch_add(bytes);
  }
  if (static_cast<size_t>(small_end_ - small_) < bytes) {
    char* slab = take_fresh(kSlab);
    if (!slab) return nullptr;
    add_free(small_, small_end_);
    small_ = slab;
    small_end_ = slab + kSlab;
  }
  small_ += bytes;
  return small_ - bytes;
}

char* Heap::split_larger(int wanted) {
  for (size_t index = wanted; index < std::size(free_); index++) {
    if (!free_[index]) continue;
    auto* block = reinterpret_cast<char*>(std::exchange(free_[index], free_[index]->next));
    add_free(block + (size_t{1} << wanted), block + (size_t{1} << index));
    return block;
  }
  return nullptr;
}

void Heap::add_free(char* start, char* end) {
  while (start < end) {
    const size_t to_page = -reinterpret_cast<uintptr_t>(start) % kPage, left = end - start;
    const size_t bytes = std::bit_floor(to_page ? std::min(to_page, left) : left);
    Block*& first = free_[size_class(bytes)];
    first = new (start) Block{first};
    start += bytes;
  }
}

// A merge sort by address, which needs no memory of its own.
Heap::Block* Heap::sorted(Block* list) {
  if (!list || !list->next) return list;
  Block* halves[2] = {};
  for (int which = 0; list; which ^= 1) {
    Block* block = std::exchange(list, list->next);
    block->next = std::exchange(halves[which], block);
  }
  for (Block*& half : halves) half = sorted(half);
  Block** last = &list;
  for (; halves[0] && halves[1]; last = &(*last)->next) {
    Block*& lower = halves[halves[1] < halves[0]];
    *last = std::exchange(lower, lower->next);
  }
  *last = halves[0] ? halves[0] : halves[1];
  return list;
}

void Heap::join_free_blocks() {
  Block* lists[std::extent_v<decltype(free_)>];
  for (size_t index = 0; index < std::size(lists); index++)
    lists[index] = sorted(std::exchange(free_[index], nullptr));
  char *start = nullptr, *end = nullptr;
  for (;;) {
    Block** lowest = std::ranges::min_element(
        lists, {}, [](Block* block) { return reinterpret_cast<uintptr_t>(block) - 1; });
    auto* block = reinterpret_cast<char*>(*lowest);
    if (block) *lowest = (*lowest)->next;
    AHEAD_CHECK(!block || block >= end);  // or it has been freed twice
    if (block != end) add_free(std::exchange(start, block), end);
    if (!block) return;
    end = block + (size_t{1} << (lowest - lists));
  }
}

void* Heap::find_block(size_t bytes) {
  const int index = size_class(bytes);
  if (Block* block = free_[index]) return std::exchange(free_[index], block->next);
  if (char* block = take_fresh(size_t{1} << index)) return block;
  if (char* block = split_larger(index)) return block;
  join_free_blocks();
  if (char* block = split_larger(index)) return block;
  check_failed("the job has more processes, open files or pipes than its memory can hold", __FILE__,
               __LINE__);
}

void* Heap::allocate(size_t bytes) {
  AHEAD_CHECK_JOB_LOCKED();
  AHEAD_CHECK(bytes < kJobBytes / 2);
  void* block = find_block(bytes);
  // So that the StoreLog has its link, whatever the kernel is then told to write there.
  *static_cast<Block* volatile*>(block) = nullptr;
  in_use_ += size_t{1} << size_class(bytes);
  probe::block_allocated(block, bytes);
  return block;
}

void Heap::touch_next(size_t bytes) const {
  touch(__atomic_load_n(&free_[size_class(bytes)], __ATOMIC_RELAXED));
}

void Heap::free(void* block, size_t bytes) {
  AHEAD_CHECK_JOB_LOCKED();
  const size_t at = static_cast<char*>(block) - reinterpret_cast<char*>(&job());
  AHEAD_CHECK(at >= start() && at + bytes <= end() && at % kSmallest == 0);
  AHEAD_CHECK(block != free_[size_class(bytes)]);
  in_use_ -= size_t{1} << size_class(bytes);
  probe::block_freed(block, bytes);
  Block*& first = free_[size_class(bytes)];
  first = new (block) Block{first};
}

}  // namespace ahead::run

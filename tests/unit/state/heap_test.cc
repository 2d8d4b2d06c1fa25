#include "run/state/heap.h"

#include <map>
#include <random>

#include "mapped_job.h"

namespace ahead::run {
namespace {

// A block is touched only when it is freed, so these tests need little real memory.
using HeapTest = MappedJob;

std::vector<void*> use_all_fresh_memory(Heap& heap, size_t block_bytes) {
  std::vector<void*> blocks;
  while (heap.end() + block_bytes <= kHeapsEnd) blocks.push_back(heap.allocate(block_bytes));
  return blocks;
}

TEST_F(HeapTest, WhatWasFreedInOneSizeServesAnyOther) {
  Heap& heap = job().bulk;
  std::vector<void*> blocks = use_all_fresh_memory(heap, kMiB);
  std::ranges::shuffle(blocks, std::mt19937());
  for (void* block : blocks) heap.free(block, kMiB);
  EXPECT_FALSE(heap.is_half_full());

  std::map<uintptr_t, size_t> given;
  for (const size_t bytes : {size_t{64}, 512 * kMiB, size_t{128}, kPage, 256 * kMiB, 8 * kPage})
    given[reinterpret_cast<uintptr_t>(heap.allocate(bytes))] = bytes;
  uintptr_t end = kJobAddress + heap.start();
  for (const auto& [start, bytes] : given) {
    EXPECT_GE(start, end);
    EXPECT_TRUE(bytes < kPage || start % kPage == 0);
    end = start + bytes;
  }
  EXPECT_LE(end, kJobAddress + kHeapsEnd);
}

TEST_F(HeapTest, AHeapThatIsReallyFullSaysSo) {
  use_all_fresh_memory(job().bulk, kMiB);
  EXPECT_DEATH(job().bulk.allocate(kMiB), "than its memory can hold");
}

TEST_F(HeapTest, PipesShrinkBeforeTheyCanFillIt) {
  Description reader, writer;
  const Pipe& pipe = Pipe::between(reader, writer);
  EXPECT_EQ(pipe.room(), kPipeBytes);
  while (!job().bulk.is_half_full()) job().bulk.allocate(kMiB);
  EXPECT_EQ(pipe.room(), kAtomicWrite);
}

TEST_F(HeapTest, MisuseIsCaught) {
  void* block = job().heap.allocate(100);
  EXPECT_DEATH(job().bulk.free(block, 100), "internal error at .*heap.cc");
  job().heap.free(block, 100);
  EXPECT_DEATH(job().heap.free(block, 100), "internal error at .*heap.cc");
  job().lock.release();
  EXPECT_DEATH(job().heap.allocate(100), "holder");
}

}  // namespace
}  // namespace ahead::run

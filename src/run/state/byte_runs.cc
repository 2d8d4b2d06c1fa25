#include "run/state/byte_runs.h"

#include <algorithm>

#include "run/state/job.h"

namespace ahead::run {

uint32_t ByteRuns::first_after(uint64_t offset) const {
  return std::partition_point(runs_, runs_ + count_,
                              [&](const ByteRun& run) { return run.end <= offset; }) -
         runs_;
}

ByteRuns::Place ByteRuns::around(uint64_t offset) const {
  const uint32_t next = first_after(offset);
  if (next < count_ && runs_[next].start <= offset) return {runs_[next], true};
  return {{next > 0 ? runs_[next - 1].end : 0, next < count_ ? runs_[next].start : UINT64_MAX}};
}

std::span<const ByteRun> ByteRuns::overlapping(ByteRun range) const {
  const ByteRun* const first = runs_ + first_after(range.start);
  const ByteRun* const end = runs_ + count_;
  return {first, std::partition_point(first, end,
                                      [&](const ByteRun& run) { return run.start < range.end; })};
}

void ByteRuns::grow() {
  const uint32_t room = std::max(2 * room_, 4u);
  auto* const larger = static_cast<ByteRun*>(job().heap.allocate(room * sizeof(ByteRun)));
  std::copy_n(runs_, count_, larger);
  if (runs_) job().heap.free(runs_, room_ * sizeof(ByteRun));
  runs_ = larger, room_ = room;
}

void ByteRuns::add(ByteRun added) {
  AHEAD_CHECK(added.start < added.end && overlapping(added).empty());
  bytes_ += added.length();
  const uint32_t next = first_after(added.start);
  const bool joins_earlier = next > 0 && runs_[next - 1].end == added.start;
  const bool joins_later = next < count_ && runs_[next].start == added.end;
  if (joins_earlier && joins_later) {
    runs_[next - 1].end = runs_[next].end;
    std::copy(runs_ + next + 1, runs_ + count_--, runs_ + next);
  } else if (joins_earlier) {
    runs_[next - 1].end = added.end;
  } else if (joins_later) {
    runs_[next].start = added.start;
  } else {
    if (count_ == room_) grow();
    std::copy_backward(runs_ + next, runs_ + count_, runs_ + count_ + 1);
    runs_[next] = added;
    count_++;
  }
}

void ByteRuns::clear() {
  if (runs_) job().heap.free(runs_, room_ * sizeof(ByteRun));
  *this = {};
}

}  // namespace ahead::run

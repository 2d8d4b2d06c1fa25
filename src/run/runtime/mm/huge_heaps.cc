#include "run/runtime/mm/huge_heaps.h"

#include <sys/mman.h>

#include "run/runtime/kernel/program.h"

namespace ahead::run {
namespace {

// It belongs to the address space and not to a Program, since a vfork child shares the break.
struct {
  uint64_t programs_break, kernels_break;  // as of the last call
  uint64_t highest_break;
  uint64_t advised_bytes;  // ever
} heap;

uint64_t next_boundary(uint64_t address) { return (address + kHugePage - 1) & ~(kHugePage - 1); }

// A heap may be touched only here and there, and could take 512 times as much in huge pages. So a
// process earns them by its faults, and only up to a limit.
bool has_earned(uint64_t length) {
  constexpr uint64_t kEarnedByFault = 6 * kPage, kMostAdvised = 512 * kMiB;
  if (!has_policy(Policy::huge_heaps) || length > kMostAdvised - heap.advised_bytes) return false;
  rusage usage;
  sys(SYS_getrusage, RUSAGE_SELF, &usage);
  const uint64_t faults = usage.ru_minflt + program().used_before.ru_minflt;
  return heap.advised_bytes + length <= faults * kEarnedByFault;
}

bool move_kernels_break(uint64_t to) { return (heap.kernels_break = sys(SYS_brk, to)) == to; }

// A heap that shrinks and grows across a boundary would have 2 MiB cleared each time.
bool grow_by_huge_pages(uint64_t wanted) {
  const uint64_t first = next_boundary(heap.kernels_break), end = next_boundary(wanted);
  if (wanted <= heap.highest_break || end <= first || !has_earned(end - first) ||
      !move_kernels_break(end))
    return false;
  heap.advised_bytes += end - first;
  sys(SYS_madvise, first, end - first, MADV_HUGEPAGE);
  return true;
}

}  // namespace

uint64_t place_heap(uint64_t lowest) {
  constexpr uint64_t kLeastSmall = 640 * kKiB, kSpread = 256 * kKiB;
  if (!has_policy(Policy::huge_heaps)) return lowest;
  return next_boundary(lowest + kLeastSmall + kSpread) - kLeastSmall - lowest % kSpread;
}

long sys_brk(uint64_t wanted) {
  // It has moved behind our back at the first call, and after prctl(PR_SET_MM).
  if (const uint64_t real = sys(SYS_brk, 0); real != heap.kernels_break)
    heap.programs_break = heap.kernels_break = real;
  // The kernel sees to whatever shrinks, so pages that come back are zeros.
  const bool has_moved =
      wanted != 0 && ((wanted >= heap.programs_break && wanted <= heap.kernels_break) ||
                      grow_by_huge_pages(wanted) || move_kernels_break(wanted));
  if (has_moved) heap.programs_break = wanted;
  heap.highest_break = std::max(heap.highest_break, heap.programs_break);
  return static_cast<long>(heap.programs_break);
}

void make_way_beyond_break(const void* start, size_t length) {
  const uint64_t first = as_word(start);
  if (first != 0 && first < heap.kernels_break && first + length > heap.programs_break &&
      static_cast<uint64_t>(sys(SYS_brk, 0)) == heap.kernels_break)
    move_kernels_break(heap.programs_break);
}

}  // namespace ahead::run

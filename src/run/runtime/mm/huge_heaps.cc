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

// A simulator's model of a memory is touched here and there, and could take 512 times as much in
// huge pages. So a process earns them by its faults, and only up to a limit.
bool advise(uint64_t start, uint64_t length, auto prepare) {
  constexpr uint64_t kEarnedByFault = 6 * kPage, kMostAdvised = 512 * kMiB;
  if (!has_policy(Policy::huge_heaps) || length > kMostAdvised - heap.advised_bytes) return false;
  rusage usage;
  sys(SYS_getrusage, RUSAGE_SELF, &usage);
  const uint64_t faults = usage.ru_minflt + program().used_before.ru_minflt;
  if (heap.advised_bytes + length > faults * kEarnedByFault || !prepare()) return false;
  heap.advised_bytes += length;
  sys(SYS_madvise, start, length, MADV_HUGEPAGE);
  return true;
}

bool move_kernels_break(uint64_t to) { return (heap.kernels_break = sys(SYS_brk, to)) == to; }

// A heap that shrinks and grows across a boundary would have 2 MiB cleared each time.
bool grow_by_huge_pages(uint64_t wanted) {
  const uint64_t first = next_boundary(heap.kernels_break), end = next_boundary(wanted);
  return wanted > heap.highest_break && end > first &&
         advise(first, end - first, [&] { return move_kernels_break(end); });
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

// Advice for a part would split the mapping, and mremap could then no longer move it.
void offer_huge_pages(long start, size_t length, int protection, int flags) {
  if (start >= 0 && length >= kHugePage && protection == (PROT_READ | PROT_WRITE) &&
      flags == (MAP_PRIVATE | MAP_ANONYMOUS))
    advise(start, length, [] { return true; });
}

}  // namespace ahead::run

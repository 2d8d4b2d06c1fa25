#include "run/supervisor/start/huge_pages.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "run/state/job.h"
#include "run/state/probes.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, of Linux 6.1
constexpr uint64_t kMostCollapsed = 256 * kMiB;
// Each call first waits for every core, which takes 10 ms on a busy machine.
constexpr uint64_t kBytesAtOnce = 4 * kHugePage;
constexpr uint64_t kProcessesBetweenLooks = 24, kFewMappers = 16;

uint64_t round_down(uint64_t offset) { return offset / kHugePage * kHugePage; }
uint64_t round_up(uint64_t offset) { return round_down(offset + kHugePage - 1); }

uint64_t count_mappers() {
  const JobLock lock;
  return job().processes.count() + job().checkpoint_count;
}

// Or for a moment. The supervisor's other threads cannot map memory during a collapse, which would
// add 3 ms to a job of 10.
void await_second_process() {
  constexpr timespec kPause = to_span(kMillisecond);
  for (int pauses = 0; pauses < 30; pauses++) {
    if (const JobLock lock; job().processes.count() > 1) return;
    ::nanosleep(&kPause, nullptr);
  }
}

// See runtime/kernel/huge_code.h. The file begins with the code.
void copy_runtime_code() {
  auto* const copy = reinterpret_cast<char*>(kJobAddress + kRuntimeCodeOffset);
  touch(copy);
  if (::madvise(copy, kHugePage, kCollapse) < 0) return;
  const Result<Fd> file = open_file("/proc/self/fd/" + std::to_string(kRuntimeFd), O_RDONLY);
  struct stat status;
  if (!file || ::fstat(file->get(), &status) < 0) return;
  job().has_runtime_code =
      ::read(file->get(), copy, kHugePage) == std::min<ssize_t>(status.st_size, kHugePage);
}

}  // namespace

HugePages::HugePages(Fd index) : index_(std::move(index)) {
  if (has_policy(Policy::huge_pages)) keep_up(0);
}

void HugePages::keep_up(uint64_t processes_started) {
  const bool has_spawned = processes_started >= processes_seen_ + kProcessesBetweenLooks;
  const size_t heaps = job().heap.end() + job().bulk.end();
  if (probe::kIsSimulated || (!has_spawned && heaps < heaps_seen_ + kHugePage / 2) ||
      busy_.exchange(true))
    return;
  const bool is_first = std::exchange(heaps_seen_, heaps) == 0;
  if (has_spawned) processes_seen_ = processes_started;
  worker_.post([this, has_spawned, is_first] {
    if (is_first) await_second_process();
    if (has_spawned && job().settings.patches_code && !job().has_runtime_code) copy_runtime_code();
    keep_ahead_of_heaps(is_first ? 8 * kFewMappers : kFewMappers);
    if (has_spawned || is_first) cover_index();
    busy_ = false;
  });
}

void HugePages::keep_ahead_of_heaps(uint64_t few_mappers) {
  for (const Heap* heap : {&job().heap, &job().bulk}) {
    const uint64_t first = round_down(heap->start());
    for (uint64_t start = first; is_possible_ && start < first + kMostCollapsed;) {
      const uint64_t mappers = count_mappers();
      // In one moment each of 32 `cat`s may put a mebibyte through a pipe.
      const uint64_t lead = std::min(mappers * (heap == &job().bulk ? 128 * kKiB : 8 * kKiB) +
                                         (heap->end() - heap->start()) / 2,
                                     16 * kHugePage);
      if (mappers > few_mappers) start = std::max(start, round_up(heap->end()));
      while (tried_.contains(kJobAddress + start)) start += kHugePage;
      const uint64_t end = std::min(start + kBytesAtOnce, round_up(heap->end() + lead));
      if (start >= end) break;
      // The kernel wants one small page in each. A store would map it.
      for (uint64_t page = start; page < end; page += kHugePage) ::fallocate(kJobFd, 0, page, 1);
      collapse(kJobAddress + start, kJobAddress + end);
      start = end;
    }
  }
  for (auto page = tried_.find(kJobAddress + job().huge_bytes);
       page != tried_.end() && page->first == kJobAddress + job().huge_bytes && page->second;
       ++page)
    job().huge_bytes += kHugePage;
}

void HugePages::cover_index() {
  for (off_t data, hole = 0; (data = ::lseek(index_.get(), hole, SEEK_DATA)) >= 0;) {
    hole = ::lseek(index_.get(), data, SEEK_HOLE);
    if (hole - data < off_t{kHugePage}) continue;
    const uintptr_t end = kIndexAddress + round_up(hole);
    for (uintptr_t start = kIndexAddress + round_down(data); start < end;) {
      if (!is_possible_ || count_mappers() > kFewMappers) return;
      const uintptr_t next = tried_.contains(start) ? start + kHugePage : start + 2 * kBytesAtOnce;
      if (!tried_.contains(start)) collapse(start, std::min(next, end));
      start = next;
    }
  }
}

void HugePages::collapse(uintptr_t start, uintptr_t end) {
  const bool is_huge = ::madvise(reinterpret_cast<void*>(start), end - start, kCollapse) == 0;
  if (!is_huge && errno == EAGAIN) return;  // a process was faulting on one of them
  is_possible_ = is_huge || errno != EINVAL || !tried_.empty();
  for (uintptr_t page = start; page < end; page += kHugePage) tried_[page] = is_huge;
}

}  // namespace ahead::run

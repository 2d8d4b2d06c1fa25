#include "run/supervisor/start/huge_pages.h"

#include <sys/mman.h>

#include "run/state/job.h"

namespace ahead::run {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, of Linux 6.1
constexpr uint64_t kMostCollapsed = 128 * kMiB;
constexpr uint64_t kProcessesBetweenLooks = 24;

// False if it is worth another try: it fails while a process is faulting on the page.
bool collapse(uintptr_t address) {
  auto* page = reinterpret_cast<char*>(address);
  touch(page);
  return ::madvise(page, kHugePage, kCollapse) == 0 || errno != EAGAIN;
}

// See attach_to_job() in runtime/loader/start.cc. The file begins with the code.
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

void HugePages::keep_up(uint64_t processes_started) {
  if (processes_started < processes_seen_ + kProcessesBetweenLooks || busy_.exchange(true)) return;
  processes_seen_ = processes_started;
  worker_.post([this] {
    if (job().settings.patches_code && !job().has_runtime_code) copy_runtime_code();
    // Ahead of the heap, while nobody uses the pages.
    for (const Heap* heap : {&job().heap, &job().bulk}) {
      const size_t used = heap->end() - heap->start();
      const size_t ahead =
          heap == &job().bulk ? std::clamp(used, 4 * kHugePage, 8 * kHugePage) : kHugePage;
      const size_t end = std::min(heap->end() + ahead, heap->start() + kMostCollapsed);
      cover(kJobAddress + heap->start(), kJobAddress + end);
    }
    while (done_.contains(kJobAddress + job().huge_bytes)) job().huge_bytes += kHugePage;
    for (off_t start, end = 0; (start = ::lseek(index_.get(), end, SEEK_DATA)) >= 0;) {
      end = ::lseek(index_.get(), start, SEEK_HOLE);
      if (end - start >= off_t{kHugePage}) cover(kIndexAddress + start, kIndexAddress + end);
    }
    busy_ = false;
  });
}

void HugePages::cover(uintptr_t start, uintptr_t end) {
  for (uintptr_t page = start / kHugePage * kHugePage; page < end; page += kHugePage) {
    if (!done_.contains(page) && collapse(page)) done_.insert(page);
  }
}

}  // namespace ahead::run

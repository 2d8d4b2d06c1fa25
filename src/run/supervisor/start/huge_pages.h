#pragma once

#include <atomic>
#include <map>

#include "base/fd.h"
#include "run/supervisor/output/worker.h"

namespace ahead::run {

// Every new process faults in the parts of the job's memory and of the cache's index that it uses,
// many while it holds the job's lock. In huge pages that is a few faults rather than dozens. They
// are made beside the job, and where the kernel has none to give, nothing changes.
//
// To replace a small page that is mapped, the kernel visits every process and checkpoint. In a
// parallel build 2 MiB then take 90 ms, during which nobody can use them, fork or exit. So huge
// pages are made ahead of the heaps. Those that are in use wait until the job has few processes.
class HugePages {
 public:
  explicit HugePages(Fd index);

  void keep_up(uint64_t processes_started);

 private:
  void keep_ahead_of_heaps(uint64_t few_mappers);
  void cover_index();
  void collapse(uintptr_t start, uintptr_t end);

  Fd index_;
  std::atomic<bool> busy_ = false;
  uint64_t processes_seen_ = 0;
  size_t heaps_seen_ = 0;  // how much of them had been used
  // The rest is the worker's.
  bool is_possible_ = true;
  std::map<uintptr_t, bool> tried_;  // by address: whether it has become a huge page
  Worker worker_;
};

}  // namespace ahead::run

#pragma once

#include <atomic>
#include <set>

#include "base/fd.h"
#include "run/supervisor/output/worker.h"

namespace ahead::run {

// Every new process faults in the parts of the job's memory and of the cache's index that it uses,
// many while it holds the job's lock. In huge pages that is a few faults rather than dozens. Making
// them takes milliseconds, so it is done beside the job, and only for one that starts many
// processes. Where the kernel has none to give, nothing changes.
class HugePages {
 public:
  explicit HugePages(Fd index) : index_(std::move(index)) {}

  void keep_up(uint64_t processes_started);

 private:
  void cover(uintptr_t start, uintptr_t end);

  Fd index_;
  std::atomic<bool> busy_ = false;
  uint64_t processes_seen_ = 0;
  std::set<uintptr_t> done_;
  Worker worker_;
};

}  // namespace ahead::run

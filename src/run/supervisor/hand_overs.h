// The supervisor's part in giving an open file to the kernel: see runtime/syscalls/hand_over.h.
// It is done here because a process could be stopped or killed half way.
#pragma once

#include <list>

#include "base/fd.h"
#include "run/state/job.h"
#include "run/supervisor/output/worker.h"

namespace ahead::run {

// For the main thread, without the job's lock.
class HandOvers {
 public:
  // A process has frozen the description, and has opened its file for real.
  void add(Description& description, Fd real);
  // Hands over those whose last use can no longer be undone.
  void advance();
  bool is_busy() const { return unfinished_ > 0; }

 private:
  std::list<std::pair<Description*, Fd>> waiting_;
  std::atomic<int> unfinished_ = 0;
  Worker worker_{Worker::Start::later};  // since the mount waits for the servers
};

// At the last close of such a file of the share. The copy through which its held output was written
// would keep its locks until that is swept.
void close_output_copy(const Description& description);

}  // namespace ahead::run

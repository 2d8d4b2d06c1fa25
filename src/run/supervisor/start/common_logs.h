// Whoever inherits a file shares its offset, but a job writes the share by itself and leaves the
// kernel's offset behind. If that is at the file's end, as a log's is, they can all append instead.
// So the job does, and the kernel's description has O_APPEND for as long as any job has it.
//
// Only write-only standard output and error count as logs, since a starter that goes on writing at
// offsets of its own choice would now append too.
#pragma once

#include <vector>

#include "base/fd.h"
#include "run/supervisor/start/client.h"

namespace ahead::run {

// `ahead run` and the supervisor each have a copy, and whichever sees the job stop writing leaves.
class CommonLogs {
 public:
  explicit CommonLogs(const JobClient& client);

  bool empty() const { return joined_.empty(); }
  std::vector<int> descriptors() const;

  // For a job whose offsets are not handed back.
  void seek_to_end() const;
  void leave();
  void forget() { joined_.clear(); }

 private:
  Fd turn_;  // locked while the count changes
  std::vector<Fd> joined_;
};

}  // namespace ahead::run

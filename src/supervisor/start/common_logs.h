// Whoever inherits a file shares its offset, but a job writes the share by itself and leaves the
// kernel's offset behind. If that is at the file's end, as a log's is, they can all append instead.
// So the job does, and the kernel's description has O_APPEND for as long as any job has it.
#pragma once

#include <vector>

#include "base/fd.h"
#include "supervisor/start/client.h"

namespace ahead {

class CommonLogs {
 public:
  // Joins those that this process has open, before the job starts.
  explicit CommonLogs(const JobClient& client);

  // Only once the job writes them no more. After any other end, O_APPEND had better stay.
  void leave() const;

 private:
  Fd turn_;  // locked while the count changes
  std::vector<int> joined_;
};

}  // namespace ahead

// What the supervisor tells `ahead run` once the command has ended.
#pragma once

#include "run/state/job.h"

namespace ahead::run {

// Whether a process still has a file of the share that the job inherited, or its writes are not
// saved yet.
bool writes_inherited_files() REQUIRES_JOB_LOCK;

struct Ending {
  // Of a file of the share that the job has inherited, and written through a description of its
  // own.
  struct Offset {
    int fd = -1;
    uint64_t at_start = 0;
    std::optional<uint64_t> at_end;  // empty if it is not known yet
  };

  static Ending of_job(int status) REQUIRES_JOB_LOCK;
  // Whoever writes to such a file next must carry on where the job has stopped.
  void hand_back_offsets() const;

  int status = 0;
  bool goes_on_writing = false;  // in the background
  Offset offsets[kMaxInheritedOutputs];
};

}  // namespace ahead::run

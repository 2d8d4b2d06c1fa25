// A job's locks on the share end with its daemon, and after `lock_lease` without a link. Whoever
// has counted on one must change nothing more. In a shell that is as a rule one background command,
// such as a build under `flock`, and the prompt and an editor beside it need not go too.
#pragma once

#include <vector>

#include "run/state/job.h"

namespace ahead::run {

struct LockHolders {
  // With their descendants, and with those that a rollback could give a lock back to.
  static LockHolders find() REQUIRES_JOB_LOCK;

  std::vector<Process*> processes;
  // Otherwise the command itself is among them, or something of theirs would still be saved.
  bool can_end_alone = true;
};

}  // namespace ahead::run

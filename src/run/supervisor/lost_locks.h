// A job's locks on the share end with its daemon, and after `lock_lease` without a link. Whoever
// has counted on one must change nothing more. In a shell that is as a rule one background command,
// such as a build under `flock`, and the prompt and an editor beside it need not go too.
#pragma once

#include <map>
#include <vector>

#include "run/state/job.h"
#include "wire/protocol/locks.h"

namespace ahead::run {

// The locks that the servers have granted to the job's stream, and that it has not released. What
// its processes have only guessed that they hold or have given up plays no part.
class GrantedLocks {
 public:
  void note_passed(const Batch& batch);
  bool has_any_of(uint64_t owner) const { return by_owner_.contains(owner); }
  bool empty() const { return by_owner_.empty(); }

 private:
  std::map<uint64_t, std::vector<Lock>> by_owner_;  // each locks only one file
};

struct LockHolders {
  // With their descendants, and with those that a rollback could give a lock back to.
  static LockHolders find(const GrantedLocks& granted) REQUIRES_JOB_LOCK;

  std::vector<Process*> processes;
  // Otherwise the command itself is among them, or something of theirs would still be saved.
  bool can_end_alone = true;
};

}  // namespace ahead::run

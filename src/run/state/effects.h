// The one rule for the outside: an effect on anything that is neither the share nor the job's own
// is a guess. The process is told at once that its write, creation or fsync has worked. The
// supervisor makes the effect once the server has passed everything before it, and if it then comes
// out otherwise (ENOSPC, EEXIST, EPIPE, a full pipe), that is an ordinary rollback. The process
// makes the same call again, waits this time, and gets its answer from the kernel.
//
// Such a rollback comes after the server has committed the batch, and after the supervisor has made
// the effects before the failed one. Neither can be taken back, so three invariants keep them out
// of its reach:
//
//   1. An effect that may fail is made under a checkpoint that nothing irreversible has followed,
//      that is, no change to the share and no other effect. Effects that can be tested beforehand
//      join the group of the one before them, and share its checkpoint: the supervisor tests the
//      whole group before it makes any of it. So `dd` takes one checkpoint for a batch of writes.
//   2. A process that comes to depend on such an effect, as by waiting for the child that made it,
//      needs a checkpoint of the same kind.
//   3. A change to the share that follows from an effect goes into a later batch, behind a barrier:
//      that batch is not sent until the effect has been made. This is also why `mv share/a /tmp/a`
//      cannot lose both copies, and why a colleague never sees a flag before the data behind it.
//
// Standard output and error are exempt as far as they are sure to be taken: see
// run/runtime/vfs/streams.h. So are the job's temporary files. What keeps those two safe from a
// failing disk is in run/supervisor/batches/restorer.h, and from the job's death in
// run/supervisor/output/spool.h. Everything here is guarded by the job's lock.
#pragma once

#include <algorithm>

#include "run/state/keys.h"

namespace ahead::run {

// How an effect may fail, which decides what it costs.
enum class Risk : uint8_t {
  // It cannot fail, and the share need not wait for it: gcc's temporary files, or a line of make's
  // log. It takes no checkpoint and raises no barrier.
  none,
  // It must come before later changes to the share, but there is no call that could be told of a
  // failure, which therefore ends the job. Saving standard output on the share is one.
  unguarded,
  // Whether it will work can be found out without doing it, as fallocate tells of a write.
  testable,
  // Only doing it tells: a creation, a rename, an fsync, a datagram.
  decisive,
  // It only verifies something that the process has read, so it leaves nothing irreversible behind.
  check,
};

// The last events of several kinds in a process's causal past. Each matters only until it has been
// confirmed. They pass from process to process as dependencies do, and never fall.
struct Antecedents {
  void learn(const Antecedents& more) {
    effect = std::max(effect, more.effect);
    in_flight = std::max(in_flight, more.in_flight);
    risk = std::max(risk, more.risk);
    lock = std::max(lock, more.lock);
    change = std::max(change, more.change);
    share_change = std::max(share_change, more.share_change);
    share_metadata = std::max(share_metadata, more.share_metadata);
  }

  Position effect = 0;     // an effect that changes to the share must wait for
  Position in_flight = 0;  // output that they may overtake, such as a line of the log
  Position risk = 0;       // the first of a group of effects that may cause a rollback
  Position lock = 0;       // the taking of a lock on the share
  // An effect that is more than a check. Looks at local disk are checked until it has been made. If
  // checks counted, a build that keeps looking at local tools would never stop making them.
  Position change = 0;
  // Any change to the share. Looks at local disk are checked until it has been confirmed, because
  // it may be a flag, or a `mkdir` that serves as a lock on a local file.
  Position share_change = 0;
  // One that changes names or attributes. Local files that are open already cannot be read until it
  // has been confirmed. If writes counted, `gzip <local >share` would wait for each block.
  Position share_metadata = 0;
};

}  // namespace ahead::run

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
    change = std::max(change, more.change);
    doubtful_name = std::max(doubtful_name, more.doubtful_name);
    local = std::max(local, more.local);
    undated = std::max(undated, more.undated);
    undated_write = std::max(undated_write, more.undated_write);
  }

  Position effect = 0;     // an effect that changes to the share must wait for
  Position in_flight = 0;  // output that they may overtake, such as a line of the log
  Position risk = 0;       // the first of a group of effects that may cause a rollback
  Position local = 0;      // an effect on local disk that outsiders can see
  // An effect that is more than a check, or a change to the share that has no checkpoint. Neither
  // can be backdated, so looks at local disk are checked until it is confirmed (run/state/looks.h).
  Position undated = 0;
  // A write to the share that has no checkpoint, as a simulator of 20 GB makes them. Reads of files
  // that are open already are not checked for it, which would take a fork for each. Close-to-open
  // consistency does not promise that anybody sees the write before its file is closed.
  Position undated_write = 0;
  // Until these are confirmed, reads are guessed though they are leased:
  // runtime/vfs/leased_reads.h.
  Position change = 0;  // to the share, or the close of something that an outsider can see
  Position doubtful_name = 0;
};

}  // namespace ahead::run

// The one rule for the outside: an effect on anything that is neither the share nor the job's own
// is a guess. The process is told at once that its write or creation has worked. The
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
// Output that is sure to be taken needs no checkpoint: standard output and error as far as they
// have room (run/runtime/vfs/streams.h), and the job's private files. The third invariant holds
// for it all the same, unless nobody could tell: then it is only "in flight", and changes may
// overtake it. Nor may the guesses and looks that follow it come first, or a job that prints
// "ready" and looks for a flag could miss a colleague who sets the flag and reads the log.
//
// The job's $TMPDIR is outside all this while it is guarded: outsiders wait there, and a redo log
// stands in for the copy on disk (run/supervisor/output/temp_guard.h).
//
// Otherwise nothing is ever destroyed, on the share or on local disk, until all output that it
// follows from is as safe as in a run that waited: written, synced if the program asked for that,
// and saved if it went through the mount. The job may be killed or the disk may fail at any moment,
// and that output may be the only copy, as in `tar --remove-files`. Everything here is guarded by
// the job's lock.
#pragma once

#include <algorithm>

#include "run/state/keys.h"

namespace ahead::run {

// How an effect may fail, which decides what it costs.
enum class Risk : uint8_t {
  // It cannot fail, and so takes no checkpoint: gcc's temporary files, or a line of make's log.
  none,
  // It must come before later changes to the share, but there is no call that could be told of a
  // failure, which therefore ends the job. Saving standard output on the share is one.
  unguarded,
  // Whether it will work can be found out without doing it, as fallocate tells of a write.
  testable,
  // Only doing it tells: a creation or a rename.
  decisive,
  // It only verifies something that the process has read, so it leaves nothing irreversible behind.
  check,
};

// Each store under the job's lock is logged, and most reads of a pipe learn nothing new.
inline void raise_to(Position& position, Position least) {
  if (position < least) position = least;
}

// Output to pipes, sockets and terminals, some of which may have found them full.
struct Streamed {
  void learn(const Streamed& more) {
    raise_to(last, more.last);
    if (more.bits & ~bits) bits |= more.bits;
  }

  bool operator==(const Streamed&) const = default;

  Position last = 0;
  uint64_t bits = 0;  // of the streams: see TroubledStreams::bit_of()
};

struct Change;

// A change that has set the time of a file on the share. Its record lasts while it is unconfirmed.
struct TimedChange {
  Position at = 0;
  const Change* change = nullptr;
};

// The last events of several kinds in a process's causal past. Each matters only until it has been
// confirmed. They pass from process to process as dependencies do, and but for `streamed` never
// fall.
struct Antecedents {
  void learn(const Antecedents& more) {
    raise_to(effect, more.effect);
    raise_to(in_flight, more.in_flight);
    raise_to(overtaken, more.overtaken);
    streamed.learn(more.streamed);
    raise_to(risk, more.risk);
    raise_to(change, more.change);
    raise_to(doubtful_name, more.doubtful_name);
    raise_to(local, more.local);
    raise_to(stamp, more.stamp);
    if (more.timed.at > timed.at) timed = more.timed;
    raise_to(told, more.told);
    raise_to(undated, more.undated);
    raise_to(undated_write, more.undated_write);
  }

  // The writes so far have been closed, synced or unlocked, so everybody must be able to see them.
  void finish_writes() { undated = std::max(undated, undated_write); }

  Position effect = 0;     // an effect that changes to the share must wait for
  Position in_flight = 0;  // output that only those which destroy something must wait for
  Position overtaken = 0;  // a change to the guarded $TMPDIR, which goes into the redo log
  Position risk = 0;       // the first of a group of effects that may cause a rollback
  Position local = 0;      // an effect on local disk that outsiders can see
  Position stamp = 0;      // such an effect that gives a file its time, which the kernel picks
  // Output to a stream or a private file. Until it is released, guesses and looks at local disk
  // could come before it: see order_batch_after_output().
  Position told = 0;
  // An effect that is more than a check, or a change to the share that has no checkpoint. Neither
  // can be backdated, so looks at local disk are checked until it is confirmed (run/state/looks.h).
  // Standard output to a pipe or terminal is only `told`.
  Position undated = 0;
  // A write to the share that has no checkpoint, as a simulator of 20 GB makes them. Reads of files
  // that are open already are not checked for it, which would take a fork for each. Close-to-open
  // consistency does not promise that anybody sees the write before finish_writes().
  Position undated_write = 0;
  // Until these are confirmed, reads are guessed though they are leased:
  // runtime/vfs/leased_reads.h.
  Position change = 0;  // to the share, even a foretold one, or anything that an outsider can see
  Position doubtful_name = 0;
  TimedChange timed;  // see runtime/vfs/late_times.h
  Streamed streamed;
};

}  // namespace ahead::run

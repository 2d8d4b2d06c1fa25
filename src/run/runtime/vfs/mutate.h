// Changes to the share. Each is planned against what the job knows, journaled with the guess that
// the server will allow it, and applied to the overlay.
#pragma once

#include "run/runtime/vfs/facts.h"

namespace ahead::run {

// Fills in the time, and a creation's inode number. kUseMount if only the mount can make it, unless
// it must `insist`. If it relies on a fact that keeps changing, it is made unguessed. But one that
// was worked out from its inode's `access_version` then gives kIsContended, and starts over if that
// version has moved on.
long mutate(Mutation& mutation, bool insist = false, std::optional<Version> access_version = {});

// Waits for the job's other changes, sends this one with no guess, and waits for the verdict, which
// is the call's result. So it ends however busy its files are, and outlasts outages and restarts as
// any batch does. The overlay never has it. It is not for changes of bytes.
long mutate_unguessed(Mutation& mutation);

// Keeps other writers out from between the pieces of one write, while it lives: the job's own here,
// and other clients' on the server (server/sequencer/long_writes.h).
class LongWrite {
 public:
  LongWrite() = default;
  LongWrite(const LongWrite&) = delete;
  ~LongWrite();

  // Before each piece, since a rollback gives the process another real pid.
  long claim(Ino file, bool is_first, bool is_last);

 private:
  Position began_ = 0;
};

// 0 unless a change to the file's bytes must wait for another's LongWrite.
long await_long_write(Ino file) REQUIRES_JOB_LOCK;

// Whether a write through this descriptor must go through the pages of somebody's mapping.
bool is_written_on_mount(const Descriptor& file);
// At `offset`, or else where the descriptor is. Returns how many bytes were written. If the
// servers refuse them, the call gets the error.
long write_share(Descriptor& file, std::span<const char> bytes, std::optional<uint64_t> offset);

// Journals an open write of these pages, with a guess of the file's version: see
// run/state/claimed_files.h. kUseMount if only the mount can tell what becomes of the stores.
long record_open_write(ClaimedFile& file, ByteRun pages) REQUIRES_JOB_LOCK;

// An append that takes no checkpoint, and so needs share_has_room(). It is for a log, which make
// writes between any two of its forks. `last` is the last of its records.
long append_unguarded(Ino file, std::span<const char> bytes, const Change*& last) REQUIRES_JOB_LOCK;

// Comes before output to an inherited file of the share, which takes no checkpoint. Only a verdict
// on a change in its volume tells of a quota there, so the first appends nothing and waits for
// that.
long require_known_quota(Ino file) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

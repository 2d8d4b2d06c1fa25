// Questions about a volume's snapshots, from version 7 on. Each names the volume by its `root`.
// They are only for root, and each may be asked twice, as it is after a failover.
#pragma once

#include <string>
#include <vector>

#include "fs/snapshot.h"
#include "wire/protocol/codec.h"
#include "wire/protocol/lineage.h"

namespace ahead::inline wire {

// Counts a volume's snapshots from 1. Unlike a slot, it is never used again.
using SnapshotId = uint32_t;

// Names a snapshot's moment, also once it has been deleted. Its id alone would not, since a volume
// that goes back in time gives ids out again.
struct SnapshotMark {
  SnapshotId id = 0;
  TermId term{};
  Time taken = 0;

  bool operator==(const SnapshotMark&) const = default;
  AHEAD_FIELDS(id, term, taken)
};

struct VolumeSnapshot {
  SnapshotMark mark() const { return {id, term, taken}; }
  bool is_locked() const { return locked_until != 0; }

  SnapshotId id = 0;
  SnapshotSlot slot{};
  std::string name;
  Time taken = 0;
  Time expires = 0;      // 0: never
  std::string schedule;  // the name of the one that took it, if any did
  uint64_t token = 0;    // of the CreateSnapshot
  // It has its name in `.snapshot`, as it does a moment after it was taken.
  bool is_published = false;
  // One that `expires` also stays until sequencers have run for this much longer, since their time
  // of day may be wrong. Servers before version 8 leave it out.
  std::optional<Time> time_left;
  TermId term{};  // of the sequencer that took it, from version 10 on
  // From version 13 on. Nobody can delete it until that time of day, nor until `lock_left` has been
  // counted down like `time_left`. Both are 0 if it has no lock.
  Time locked_until = 0, lock_left = 0;

  AHEAD_FIELDS(id, slot, name, taken, expires, schedule, token, is_published)
  AHEAD_ADDED_FIELDS(time_left, term, locked_until, lock_left)
};

struct SnapshotSchedule {
  std::string name;
  Time every = 0;
  uint32_t keep = 0;
  Time last_due = 0;  // the start of the last period in which it took one

  AHEAD_FIELDS(name, every, keep, last_due)
};

struct SnapshotReport {
  std::vector<VolumeSnapshot> snapshots;  // oldest first
  std::vector<SnapshotSchedule> schedules;
  std::vector<uint64_t> frees;  // if asked for: the bytes that only that one of `snapshots` holds

  AHEAD_FIELDS(snapshots, schedules)
  AHEAD_ADDED_FIELDS(frees)
};

// Answered with Reply::snapshots.
struct ListSnapshots {
  Ino root{};
  bool measures = false;  // for SnapshotReport::frees, which takes a pass over every inode

  AHEAD_FIELDS(root)
  AHEAD_ADDED_FIELDS(measures)
};

// EEXIST if the name is taken, EMLINK if the volume has as many as it can, and ENOTDIR if its root
// holds something of its own named `.snapshot`.
struct CreateSnapshot {
  Ino root{};
  std::string name;
  uint64_t token = 0;  // random, to tell this order's own snapshot from another of that name
  Time lifetime = 0;   // 0: for ever

  AHEAD_FIELDS(root, name, token, lifetime)
};

// EPERM if it is locked.
struct DeleteSnapshot {
  Ino root{};
  SnapshotId id = 0;

  AHEAD_FIELDS(root, id)
};

// From version 13. ENOENT if there is no such snapshot, EPERM if it is locked for longer already,
// and EINVAL if `until` has passed or is more than kLongestSnapshotLock away.
inline constexpr Time kLongestSnapshotLock = 100 * 366 * 24 * 3600LL * kSecond;
struct LockSnapshot {
  Ino root{};
  SnapshotId id = 0;
  Time until = 0;

  AHEAD_FIELDS(root, id, until)
};

// Replaces the schedule of that name, or with `keep` 0 removes it. EMLINK if the schedules together
// would keep over kMaxScheduledSnapshots.
struct ScheduleSnapshots {
  Ino root{};
  SnapshotSchedule schedule;

  AHEAD_FIELDS(root, schedule)
};

}  // namespace ahead::inline wire

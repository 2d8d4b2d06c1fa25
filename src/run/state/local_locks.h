// The job's flock and fcntl locks on local files.
//
// Mechanism. A checkpoint would not inherit an fcntl lock, and a rollback would drop it, so a JVM
// that held one on Gradle's cache could never run ahead. The supervisor therefore holds the real
// locks (supervisor/output/lock_keeper.h), and this table decides between the job's own processes.
// Taking a lock is an effect on the outside like any other (state/effects.h): the guess is that no
// outsider has it. In the job's private folders there are no outsiders, and it costs nothing.
//
// Invariants.
//   - Each file's `now` is its `released` with its pending records applied in order. A rollback
//     builds it again that way, so unlike OwnLocks the table is exact.
//   - Who takes a lock depends on whoever freed one that would have been in the way, and who is
//     refused depends on the holders. Two readers do not depend on each other.
//
// Everything here is guarded by the job's lock.
#pragma once

#include "fs/lock_rules.h"
#include "run/state/writer_stamp.h"

namespace ahead::run {

struct LocalChange;

class LocalLocks {
 public:
  struct Held {
    Link<Held> link;
    uint64_t owner = 0;  // Description::opened_at
    pid_t pid = 0;       // as F_GETLK gives it: -1 unless its owner is a process
    LockClaim claim;
  };
  static constexpr int kLongestCycle = 10;  // that Linux looks for

  bool empty() const { return files_.empty(); }
  const Held* in_way_of(const Mutation& lock) const REQUIRES_JOB_LOCK;
  // The lock of another process of the job that this one is waiting for, if any.
  const Held* awaited_by(const Process& waiter) const REQUIRES_JOB_LOCK;
  bool holds_any(Ino file, uint64_t owner) const REQUIRES_JOB_LOCK;
  // The process learns whether this lock can be had. False if it must first take a checkpoint.
  [[nodiscard]] bool observe(const Mutation& lock, Process& observer) REQUIRES_JOB_LOCK;

  // A record that locks or unlocks, or that closes a description which has locks.
  void add(LocalChange& change) REQUIRES_JOB_LOCK;
  void retire(LocalChange& change) REQUIRES_JOB_LOCK;
  // After a rollback.
  void rebuild() REQUIRES_JOB_LOCK;

  EventCount freed;

 private:
  struct File {
    Entry<File> entry;
    Link<File> link;
    Ino ino{};
    List<Held> released, now;
    List<LocalChange> pending;
    WriterStamp taken, freed_shared, freed_exclusive;
    Position last_joint_close = 0;  // of a description that several processes have held
  };
  struct Freed {
    bool shared = false, exclusive = false;
  };

  File* find(Ino ino) const REQUIRES_JOB_LOCK { return by_ino_.find(static_cast<Key>(ino)); }
  static Freed apply(const LocalChange& change, List<Held>& locks) REQUIRES_JOB_LOCK;
  static void rebuild(File& file) REQUIRES_JOB_LOCK;
  void drop_if_unused(File& file) REQUIRES_JOB_LOCK;

  List<File> files_;
  Table<File> by_ino_;
};

}  // namespace ahead::run

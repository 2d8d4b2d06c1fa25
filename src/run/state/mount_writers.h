// Linux refuses to make a mount read-only while a file is open for writing through it, but it knows
// nothing of the files that a job has open. So while any process of the job has such a file, the
// supervisor keeps one real file open for writing on that mount (wire/local/writer_file.h).
//
// Those processes are the holders of one Description, and so are counted through forks, exits and
// rollbacks. The first waits until the supervisor has opened the real file. The supervisor closes
// it once the last close is confirmed, and before it makes the output that follows. A build opens
// its next file long before that, and so keeps one real file throughout.
#pragma once

#include "run/state/journal.h"
#include "run/state/share_mounts.h"

namespace ahead::run {

struct Description;

// Guarded by the job's lock.
class MountWriters {
 public:
  enum class RealFile : uint8_t { closed, wanted, opening, open, read_only, out_of_reach };

  struct Entry {
    // Null if no process has a file open for writing there, or might again after a rollback.
    Description* writers;
    RealFile real_file;
  };

  Entry& operator[](ShareMount::Id mount) { return entries_[static_cast<size_t>(mount)]; }
  bool lists(const Description& description);
  // `actor` is as for Description::open. The holder may be one already.
  Entry& join(ShareMount::Id mount, Process& actor, Process& holder) REQUIRES_JOB_LOCK;
  void ask_for_real_file(Entry& entry) REQUIRES_JOB_LOCK;
  // Forgets one mount whose last close is no later than `confirmed`, and returns its real file for
  // the caller to close. Returns -1 if there is no such file left.
  int take_unused_file(Position confirmed) REQUIRES_JOB_LOCK;

  std::atomic<bool> is_any_wanted;  // the supervisor reads it without the lock

 private:
  Entry entries_[kMaxShareMounts];
};

}  // namespace ahead::run

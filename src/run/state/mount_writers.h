// Linux refuses to make a mount read-only while a file is open for writing through it, but it knows
// nothing of the files that a job has open. So while any process of the job has such a file, the
// supervisor keeps one real file open for writing on that mount (wire/local/writer_file.h).
//
// Those processes are the holders of one Description, and so are counted through forks, exits and
// rollbacks. The first opens the real file before its own open can succeed. The supervisor closes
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
  // Whether the supervisor has the real file, or it is on its way there.
  bool has_real_file(ShareMount::Id mount) const REQUIRES_JOB_LOCK;
  // Null if no process has a file open for writing there, or might again after a rollback.
  Description* of(ShareMount::Id mount) const { return by_mount_[static_cast<size_t>(mount)]; }
  bool lists(const Description& description) const;
  // `actor` is as for Description::open. The holder may be one already.
  Description& join(ShareMount::Id mount, Process& actor, Process& holder) REQUIRES_JOB_LOCK;
  // Forgets one mount whose last close is no later than `confirmed`, and returns its real file for
  // the caller to close. Returns -1 if there is no such file left.
  int take_unused_file(Position confirmed) REQUIRES_JOB_LOCK;

 private:
  Description* by_mount_[kMaxShareMounts];
};

// Returns a descriptor or an error. -EROFS means that the mount is read-only. Any other means that
// it cannot be reached by its path, as when it is covered or its daemon is away.
long open_writer_file(const ShareMount& mount, std::optional<uint64_t> kernel_id);

}  // namespace ahead::run

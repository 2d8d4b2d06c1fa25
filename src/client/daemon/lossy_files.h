// The files that are open on the mount and have lost writes there. Their writer must not give one a
// new path, where it may take the place of a good version. The mount judges that, and a job does
// not: so a job's rename or link that may be such is refused, and the job then asks the mount.
#pragma once

#include <optional>
#include <set>

#include "client/daemon/held_locks.h"
#include "wire/local/cache_view.h"

namespace ahead::client {

// For the engine's thread.
class LossyFiles {
 public:
  void add(Ino file) { files_.insert(file); }
  void remove(Ino file) { files_.erase(files_.find(file)); }

  // Makes the batch's first such step one that the servers are sure to refuse, and returns its
  // index. A true verdict keeps the stream's later batches in order, as one of our own would not.
  std::optional<uint32_t> spoil(Batch& batch, pid_t supervisor, const CacheView& cache,
                                const HeldLocks& locks) const;
  // Gives that step the error on which a job makes its call again, through the mount.
  static void send_to_mount(Verdict& verdict, uint32_t spoiled);

 private:
  std::multiset<Ino> files_;
};

}  // namespace ahead::client

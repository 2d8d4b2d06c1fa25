// Losses that may have been reported to nobody, and whose files may be closed by now. A mapping
// outlasts its descriptor, and a shell ignores what `close` returns.
#pragma once

#include <map>
#include <mutex>

#include "client/fuse/dentry_tracker.h"

namespace ahead::client::mount {

// False only if the file is known not to be that inode, nor to have a name anywhere below it.
// `place` is a name that it once had.
bool may_be_within(Share& share, Ino file, const Place& place, Ino moved);

// Each is reported once. For any thread.
class UntoldLosses {
 public:
  // For the file's next fsync, rename or link.
  void note_stores(Ino file, Place place, int error);
  // For a rename by which it would replace another.
  void note_writes(Ino file, int error);
  void forget(Ino file);

  Status find(Ino file, bool replaces = false);
  // These two forget what they report.
  Status report(Ino file, bool replaces);
  Status report_below(Share& share, Ino folder);

 private:
  struct Loss {
    int error = 0;
    bool is_of_stores = false;
    Place place;
  };

  std::mutex mutex_;
  std::map<Ino, Loss> losses_;
};

}  // namespace ahead::client::mount

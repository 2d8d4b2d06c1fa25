// What the kernel has been told of a gateway's inodes, for as long as it remembers them.
#pragma once

#include <fuse_lowlevel.h>

#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/result.h"
#include "fs/inode.h"

namespace ahead::client::mount {

// For any thread.
class ExportedNodes {
 public:
  // For the answer to a look-up. An NFS handle consists of its number and generation, which is the
  // id of its snapshot, if it is in one.
  fuse_entry_param entry_for(const Inode& inode);
  void forget(Ino ino, uint64_t look_ups);

  // ESTALE if the kernel's is of a deleted snapshot, whose number has passed to this inode.
  Status check_generation(const Inode& inode);

  // With a change in a folder, NFS gives the folder's change times from before and after. A client
  // that had the first keeps its cached names, and would never see one that a colleague has made
  // in between. So if there may be such a name, the second time is given as a nanosecond early, and
  // the client's next look finds the folder changed.
  void note_change(Ino folder, pid_t thread, bool was_made);
  struct stat status_for(const Inode& inode, pid_t thread);

 private:
  struct Known {
    uint64_t look_ups = 0;
    uint32_t generation = 0;
    std::optional<Version> expected;  // of a folder's names, if no colleague has changed them
    pid_t changer = 0;                // that has yet to ask for the second time
  };

  std::mutex mutex_;
  std::unordered_map<Ino, Known> known_;
};

}  // namespace ahead::client::mount

// What the kernel has been told of a gateway's inodes, for as long as it remembers them.
#pragma once

#include <fuse_lowlevel.h>

#include <functional>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/result.h"
#include "fs/inode.h"
#include "wire/protocol/messages.h"

namespace ahead::client::mount {

// For any thread.
class ExportedNodes {
 public:
  explicit ExportedNodes(ClusterId share) : share_(share) {}

  // For the answer to a look-up. An NFS handle consists of its number and generation.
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

  // From Linux 6.5 on, the NFS server's reads go through the page cache whatever we ask. The kernel
  // drops those pages at an open, and when a look-up or a GETATTR shows another size or time.
  void note_pages(Ino file);
  bool has_pages(Ino file);
  // The file may have changed, and the kernel has kept its pages.
  void doubt_pages(Ino file);
  void drop_doubted_pages(Ino file, const std::function<void()>& drop);

 private:
  struct Known {
    uint64_t look_ups = 0;
    uint32_t snapshot_id = 0;
    std::optional<Version> expected;  // of a folder's names, if no colleague has changed them
    pid_t changer = 0;                // that has yet to ask for the second time
    Version content = 0;
    Time latest_time = 0;  // of modification, among all that the kernel has been shown
    bool has_pages = false;
    uint64_t doubts = 0, settled_doubts = 0;

    void note_shown(const Inode& inode);
  };

  uint32_t generation_of(Ino ino, uint32_t snapshot_id) const;

  const ClusterId share_;
  std::mutex mutex_;
  std::unordered_map<Ino, Known> known_;
};

}  // namespace ahead::client::mount

// Fences the holders of the locks that ended with an earlier daemon of this gateway.
//
// An NFS client fails only the open file on which a lost lock was taken, and a script's commands
// open the file again. So each user's locks on a file have a note on local disk. The next daemon
// refuses that user the file until the NFS machines have closed it.
//
// A machine opens its files again only when it notices the restart, which can take a lease period.
// So a note names the machines that had the file open. A close counts once they are back, or after
// that.
//
// A lock also ends when the NFS server gives up on a silent machine, which may come back at any
// time or never. Its note fences the user only from when that machine is back.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/clock.h"
#include "base/result.h"
#include "client/fuse/caller/nfs_server.h"
#include "fs/inode.h"

namespace ahead::client::mount {

// For any thread.
class LockNotes {
 public:
  // Reads those of earlier daemons.
  Status begin(std::string folder);
  // From now on, notes stay.
  void keep_all();

  // Before the user is given a lock on the file. The note goes with the result.
  Result<std::shared_ptr<void>> add(Ino file, uint32_t uid);
  // Before the NFS server takes the lock from a machine that has fallen silent, or as it stops.
  void note_expiry(Ino file, uint32_t uid);
  bool is_fenced(Ino file, uint32_t uid);
  // For when the NFS server opens a file that it did not have open, and when it closes it at last.
  void note_first_open(Ino file);
  void note_last_close(Ino file);

 private:
  struct Lost {
    uint32_t uid = 0;
    std::string path;
    Machines machines;
    std::optional<Clock::time_point> fenced_since;  // none while a silent machine is away

    // Reads `known` if it needs that.
    bool fences(std::optional<Machines>& known);
  };

  std::string new_path(Ino file, uint32_t uid);
  // So that the fence of a machine that had crashed can run out before anybody meets it.
  void look_for_returns();
  void lift(Ino file, bool has_been_closed);

  std::string folder_;
  std::mutex mutex_;
  std::multimap<Ino, Lost> lost_;
  Clock::time_point next_look_;
  uint64_t last_serial_ = 0;
  bool keeps_all_ = false;
};

}  // namespace ahead::client::mount

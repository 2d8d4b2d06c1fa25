// Fences the holders of the locks that ended with an earlier daemon of this gateway.
//
// An NFS client fails only the open file on which a lost lock was taken, and a script's commands
// open the file again. So each user's locks on a file have a note on local disk. The next daemon
// refuses that user the file until the NFS machines have closed it.
//
// A machine opens its files again only when it notices the restart, which can take a lease period.
// So a note names the machines that were known. A close counts once they are back, or after that.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/clock.h"
#include "base/result.h"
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
  bool is_fenced(Ino file, uint32_t uid);
  // For when the NFS server opens a file that it did not have open, and when it closes it at last.
  void note_first_open(Ino file);
  void note_last_close(Ino file);

 private:
  struct Lost {
    uint32_t uid = 0;
    std::string path;
    std::set<std::string> machines;
  };

  void lift(Ino file, bool has_been_closed);

  std::string folder_;
  const Clock::time_point started_ = Clock::now();
  std::mutex mutex_;
  std::multimap<Ino, Lost> lost_;
  uint64_t last_serial_ = 0;
  bool keeps_all_ = false;
};

}  // namespace ahead::client::mount

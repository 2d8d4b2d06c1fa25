// Lets the kernel keep a file's attributes for a moment, in two cases where the GETATTR that it
// would send next could only repeat them. Directories and names are never kept.
//
// - `stat` of a file that nobody has open. The kernel still sends a LOOKUP for every use of a path,
//   and each gives it confirmed attributes. So it does not matter when its timer really ends.
// - Reads of an open file that nobody here has locked or is writing. The daemon takes the
// attributes
//   back as soon as its cache hears of a change, so the next read asks as it always did. The timer
//   only bounds how long a dead daemon's pages are read, and those are as of the open or later.
//
// To take attributes back also makes the kernel ignore the replies that are on their way. So a
// lender notes the loan first and then checks that it may lend, and whoever makes that untrue calls
// take_back() afterwards. One of the two then sees the other.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/fuse/inode/kernel_file.h"
#include "client/fuse/share/share.h"

namespace ahead::client::mount {

// For any thread.
class KeptAttributes {
 public:
  KeptAttributes(Share& share, KernelFiles& files) : share_(share), files_(files) {}
  ~KeptAttributes();

  // Until this is called it lends nothing. It never is on a shared host, whose kernel judges each
  // user by those attributes, nor on a gateway.
  void begin(fuse_session* session, dev_t device);

  // These return the timeout for a reply, in seconds, which may be 0. `file` is no newer than the
  // attributes in that reply.
  double lend_to_stat(const Inode& file, pid_t thread);
  double lend_to_reader(const Inode& file, KernelFile& open, pid_t thread);

  // Before a LOOKUP's answer, which the kernel ignores if it has taken a loan meanwhile.
  void take_back_if_older(const Inode& file);
  void take_back(Ino file);
  // The file can be reached with no LOOKUP and no OPEN, as by O_PATH or through a bind mount.
  void note_shortcut(Ino file);
  // The kernel has dropped the inode.
  void forget(Ino file);

 private:
  struct Loan {
    Version version = 0;
    pid_t thread = 0;
  };

  bool lend(const Inode& file, pid_t thread);
  void hear_of_change(Ino file);
  // False if the kernel has no such inode.
  bool invalidate(Ino file) const;

  Share& share_;
  KernelFiles& files_;
  dev_t device_ = 0;
  std::atomic<fuse_session*> session_ = nullptr;
  std::atomic<Clock::time_point> last_job_start_;
  // It is held while a loan is taken back, so that nobody who finds none can overtake that.
  Mutex mutex_;
  absl::flat_hash_map<Ino, Loan> loans_ AHEAD_GUARDED_BY(mutex_);
  absl::flat_hash_set<Ino> shortcuts_ AHEAD_GUARDED_BY(mutex_);
  absl::flat_hash_set<Ino> read_ AHEAD_GUARDED_BY(mutex_);  // of loans_, those lent to readers
};

}  // namespace ahead::client::mount

// Keeps /proc/PID/fd from giving an open file a name that a job has taken from it.
//
// The kernel answers that link from its own entries, and hears nothing of a job's renames and
// removals. A look-up of the old name makes it drop a file's entry, so that the link says
// "(deleted)", as on NFS. A look-up of a directory's new name makes it move that entry, with all
// that is open below it.
#pragma once

#include <future>
#include <list>

#include "client/fuse/inode/kernel_file.h"
#include "client/fuse/lookup/dentry_tracker.h"

namespace ahead::client::mount {

// One for each user. It must be destroyed after the client has stopped and SelfAccess has ended.
class OpenNames {
 public:
  OpenNames(Share& share, SelfAccess& self_access, DentryTracker& dentries, KernelFiles& files);
  ~OpenNames();

 private:
  // A CorrectNames.
  bool begin(pid_t supervisor, const std::vector<VacatedName>& names, std::function<void()> done);
  void correct(pid_t supervisor, const std::vector<VacatedName>& names);
  // False if the directory has been removed, or the kernel will not move it just now.
  bool move_folder(Ino folder);

  Share& share_;
  SelfAccess& self_access_;
  DentryTracker& dentries_;
  KernelFiles& files_;
  std::list<std::future<void>> corrections_;  // the client's thread alone uses it, until the end
};

}  // namespace ahead::client::mount

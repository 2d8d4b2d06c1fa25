// Losses that may have been reported to nobody, and whose files may be closed by now. A mapping
// outlasts its descriptor, and a shell ignores what `close` returns.
//
// Each has a note in the client's folder, since the `rename` that would publish such a file may
// come after a restart. The stores that are still in the kernel's pages are lost if the daemon
// ends, so a file that may have any has a note too.
#pragma once

#include <map>
#include <set>

#include "base/mutex.h"
#include "client/fuse/lookup/dentry_tracker.h"

namespace ahead::client::mount {

// False only if the file is known not to be that inode, nor to have a name anywhere below it.
// `place` is a name that it once had.
bool may_be_within(Share& share, Ino file, const Place& place, Ino moved);

// Each is reported once. For any thread.
class UntoldLosses {
 public:
  // Takes over the notes of earlier daemons, before any request is served.
  void begin(const std::string& clients_folder);

  // For the file's next fsync, rename or link.
  void note_stores(Ino file, Place place, int error, const CacheView& cache);
  // For a rename by which it would replace another.
  void note_writes(Ino file, int error);
  // Between these two, the next daemon treats the file as after note_writes().
  void begin_stores(Ino file);
  void end_stores(Ino file);
  void forget(Ino file);

  Status find(Ino file, bool replaces = false);
  // These two forget what they report.
  Status report(Ino file, bool replaces);
  Status report_below(Share& share, Ino folder, bool is_only_user);
  // Whether a job must leave this change to the mount, which may have a loss to report.
  bool concerns(const Mutation& change, const CacheView& cache);

 private:
  struct Loss {
    int error = 0;
    bool is_of_stores = false;
    Ino folder{};
    std::string name;
    std::vector<Ino> above;  // its folders, as the loss was noted

    bool operator==(const Loss&) const = default;
    AHEAD_FIELDS(error, is_of_stores, folder, name, above)
  };

  std::optional<Loss> loss_of(Ino file);
  void set(Ino file, std::optional<Loss> loss) AHEAD_REQUIRES(noting_);
  std::string note_of_stores(Ino file) const;

  std::string folder_, boot_;
  Mutex noting_;  // held while the disk is waited for; before the next
  std::multiset<Ino> stored_to_ AHEAD_GUARDED_BY(noting_);
  Mutex mutex_;
  std::map<Ino, Loss> losses_ AHEAD_GUARDED_BY(mutex_);
};

}  // namespace ahead::client::mount

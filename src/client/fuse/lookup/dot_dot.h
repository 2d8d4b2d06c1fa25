// The kernel follows ".." without asking, to where it last saw the folder. So a call whose path
// climbs out of the folder that it starts in rests on guesses too. Nor does it ask whether the
// folder in which it finds "." or ".." may be searched.
#pragma once

#include "client/fuse/caller/system_call.h"
#include "client/fuse/lookup/dentry_tracker.h"

namespace ahead::client::mount {

// One thread's.
class DotDotGuesses {
 public:
  DotDotGuesses(Share& share, DentryTracker& dentries, dev_t device, pid_t thread)
      : share_(share), dentries_(dentries), device_(device), thread_(thread) {}

  // `paths` are the call's, and then the targets of the symlinks on its way. With `fresh` it asks
  // the servers, and returns only guesses that are wrong. EACCES if a path has "." or ".." in a
  // folder that is closed, or climbs out of one that is out of reach: the servers do not say
  // whether that has been closed from above or moved, so its parent is not known.
  Result<std::vector<Guess>> guess(const SystemCall& call, std::span<const CallPath> paths,
                                   bool fresh);
  // Whether the kernel can have come to this folder, without a look-up, only by a climb that it
  // made before the latest move.
  bool led_astray(Ino folder, const SystemCall& call, std::span<const CallPath> paths) const;
  // Whether a relative path starts on the mount, and no ".." can take it off that.
  bool stays_on_mount(const CallPath& path, std::span<const CallPath> symlinks) const;
  // After a batch has failed: has the kernel move the folders about which it was wrong.
  void correct();
  void forget() { guesses_.clear(); }

 private:
  // EACCES unless the folder may be searched, which is confirmed; and ESTALE if it is out of reach.
  Result<Inode> searched(Ino folder, bool fresh) const;
  // Where the path starts and so many folders above, as far as they are on the mount.
  std::vector<Ino> lineage(const CallPath& path, size_t climbs) const;

  Share& share_;
  DentryTracker& dentries_;
  const dev_t device_;
  const pid_t thread_;
  std::vector<Guess> guesses_;
};

}  // namespace ahead::client::mount

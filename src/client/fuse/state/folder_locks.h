// Makes a flock on a folder hold across machines, though the kernel grants it by itself and tells a
// FUSE daemon nothing.
//
// Any program that has the folder open may lock it at any moment. So from before its open is
// answered, one of two things is always true:
//
// - This machine has *claimed* the folder: it holds the lock on the servers. The kernel keeps its
//   programs apart, and the servers let its users and jobs share that lock (wire/protocol/locks.h).
// - The daemon holds the kernel's lock, by a descriptor that *stands in* for the other machine's
//   program. So flock itself waits or fails, while the daemon keeps asking for the claim.
//
// A machine that is told of a waiter gives up its claim as soon as it can take the stand-in. So a
// program that merely has the folder open keeps no colleague waiting for long.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <shared_mutex>

#include "base/mutex.h"
#include "base/result.h"
#include "fs/volume.h"

namespace ahead::client::mount {

class Request;
struct Handle;

// For any thread. On a shared host, the first user's serves all, as the kernel's lock does.
class FolderLocks {
 public:
  FolderLocks();
  ~FolderLocks();

  // For Mutation::offset: see is_of_machine().
  uint64_t machine() const { return machine_; }

  // Before the open of a folder is answered.
  Status note_open(Request& request, const std::shared_ptr<Handle>& handle, int flags);
  // Returns once a flock of that open folder is safe, as it then stays until note_close().
  Status make_lockable(Request& request, const std::shared_ptr<Handle>& handle);
  // It may wait for the servers.
  void note_close(const Handle& handle);
  // As the daemon stops. The servers would keep each claim for `lock_lease`, though most are of
  // folders that are merely open. It may wait for the servers, until the client has stopped.
  void give_up_unused_claims();

 private:
  class Folder;
  // For threads that may start after the end.
  struct Life {
    std::shared_mutex in_use;
    std::atomic<bool> has_ended = false;
  };

  void let_go(Folder& folder, Ino ino);
  // On a thread of its own, until no folder of that volume is open.
  void follow(VolumeId volume);

  const uint64_t machine_;
  const std::shared_ptr<Life> life_ = std::make_shared<Life>();
  Mutex mutex_;
  std::map<VolumeId, std::map<Ino, std::shared_ptr<Folder>>> folders_ AHEAD_GUARDED_BY(mutex_);
  std::map<const Handle*, std::shared_ptr<Folder>> openings_ AHEAD_GUARDED_BY(mutex_);
};

}  // namespace ahead::client::mount

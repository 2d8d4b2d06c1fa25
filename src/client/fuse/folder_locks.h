// Makes a flock on a folder hold across clients, though the kernel grants it by itself and tells a
// FUSE daemon nothing.
//
// Before each request is served, /proc is asked whether an open folder has been locked. If its
// caller has such a lock, or an ancestor has, the request waits until the servers have granted that
// too. So does the start of a job, whose calls are no such requests. So nothing is read or changed
// under a lock that another client holds.
//
// To have flock itself wait or fail, the daemon takes another client's lock in its own kernel. It
// does so when the folder is opened, since it cannot know when a program is about to lock.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "base/result.h"
#include "client/daemon/client.h"
#include "fs/inode.h"

namespace ahead::client::mount {

class Request;
struct Handle;

// One user's. For any thread.
class FolderLocks {
 public:
  explicit FolderLocks(Client& client);
  ~FolderLocks();

  // Before the open of a folder is answered.
  void note_open(Request& request, const std::shared_ptr<Handle>& handle, int flags);
  void note_close(const Handle& handle);
  // Returns once the servers have granted all that the kernel has to the caller's family.
  Status confirm_for(Request& request);

 private:
  class Folder;
  struct Opening {
    std::shared_ptr<Folder> folder;
    pid_t process = 0;
  };
  // For threads that may start after the end.
  struct Life {
    std::shared_mutex in_use;
    std::atomic<bool> has_ended = false;
  };

  // `keep_waiting` comes before each pause, and its error ends the wait.
  Status confirm(pid_t thread, const std::function<Status(bool has_waited_long)>& keep_waiting);
  // See HeldLocks::confirm_folders_for.
  bool confirm_in_background(const HeldLocks::StartingJob& job);
  std::shared_ptr<Folder> find(Ino folder);
  // Null if too many are open.
  std::shared_ptr<Folder> add(Request& request, const std::shared_ptr<Handle>& handle);
  // On a thread of its own, until the folder has been closed.
  void follow(Folder& folder);

  Client& client_;
  const std::shared_ptr<Life> life_ = std::make_shared<Life>();
  std::mutex mutex_;
  std::map<Ino, std::shared_ptr<Folder>> folders_;
  std::map<const Handle*, Opening> openings_;
};

}  // namespace ahead::client::mount

// Keeps a revoked user of a shared host from what the kernel passes between its users by itself.
//
// A watch, a FIFO and a socket deliver with no request to the daemon, which can close none of them.
// So a revoked user's processes that hold one are killed.
//
// A load or a store sends no request, and the kernel cannot take a page from one user alone. Nor
// does mmap send one, so a descriptor is as good as a mapping. So where a revoked user and another
// have one file open, the first one's processes that hold it are killed.
//
// `ahead user revoke` does not wait for hosts, which hear of it at their next connection. So before
// such a file's pages get new bytes or are saved, the servers are asked about its other users.
#pragma once

#include <condition_variable>
#include <set>
#include <thread>

#include "base/mutex.h"
#include "client/fuse/state/request.h"

namespace ahead::client::mount {

// For any thread.
class RevokedUsers {
 public:
  // `first` is any user's state.
  void begin(MountState& first);
  void end();
  // Somebody has been revoked. It does not wait.
  void wake();

  // Returns once the processes of all who have been revoked so far have been sent their SIGKILL.
  void sweep_now(MountState& first);

  // Before the kernel is told the mode of an inode of that type, which it checks before it adds a
  // watch or opens a FIFO or a socket, and before a socket is bound. EIO for a revoked user.
  Status admit_listener(Request& request, mode_t type);
  // Before an open makes its handle.
  void admit_opener(MountState& mount, Ino file);
  // After bytes have been read for the file's pages, and before the kernel is given them. EIO if
  // they are new to a revoked user who can still map them.
  Status admit_fill(MountState& mount, OpenInode& file);
  // For pages that the kernel has sent. EIO if a user may have stored to them after being revoked.
  Status admit_pages(MountState& mount, Ino file);

 private:
  // The threads of one user that have been let through admit_listener().
  struct Listeners {
    struct LatestCall {
      std::optional<SystemCall> call;
      bool may_wait = false;  // in the kernel, with no descriptor in /proc yet
    };
    std::map<pid_t, LatestCall> latest_calls;
    size_t sweep_at = 0;
  };

  void end_listeners(MountState& user);
  // Kills them. The file's pages are then refused until drop_stores(), if that user could store.
  void end_holders(MountState& user, Ino file);
  // False if a descriptor has outlived them, in a socket or in a process of another uid.
  bool await_last_close(MountState& user, Ino file, bool only_if_writable);
  void drop_stores(MountState& first, Ino file);
  void sweep(MountState& first);

  std::mutex sweeping_, dropping_;
  Mutex mutex_;
  std::condition_variable_any woken_;
  bool is_due_ AHEAD_GUARDED_BY(mutex_) = false;
  std::multiset<Ino> tainted_ AHEAD_GUARDED_BY(mutex_);
  std::map<const MountState*, Listeners> listeners_ AHEAD_GUARDED_BY(mutex_);
  std::atomic<Clock::time_point> last_kill_;
  std::jthread sweeper_;
};

}  // namespace ahead::client::mount

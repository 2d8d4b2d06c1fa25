// The kernel looks up a rename's two names, or the folder that it is to remove, and then acts as if
// nobody could have changed them since. So each thread's last look-up is kept for its next request.
#pragma once

#include <linux/fuse.h>

#include <mutex>
#include <unordered_map>

#include "client/fuse/lookup/dentry_tracker.h"

namespace ahead::client::mount {

// For any thread.
class LastLookUps {
 public:
  struct LookUp {
    Place place;
    Inode found;
    bool was_refused = false;  // and the kernel has asked nothing since
  };

  // Between the steps of one change the kernel only checks the rights to its folders.
  void note_request(const fuse_in_header& request) {
    const uint32_t kind = request.opcode;
    if (kind == FUSE_LOOKUP || kind == FUSE_RMDIR || kind == FUSE_RENAME) return;
    const std::lock_guard lock(mutex_);
    const auto last = last_.find(static_cast<pid_t>(request.pid));
    if (last == last_.end()) return;
    if ((kind != FUSE_GETATTR && kind != FUSE_GETXATTR) || last->second.was_refused ||
        Ino{request.nodeid} == last->second.found.ino)
      last_.erase(last);
  }

  void keep(pid_t thread, LookUp look_up) {
    const std::lock_guard lock(mutex_);
    last_[thread] = std::move(look_up);
  }

  // It has found nothing if there was none.
  LookUp take(pid_t thread) {
    const std::lock_guard lock(mutex_);
    auto last = last_.extract(thread);
    return last ? std::move(last.mapped()) : LookUp{};
  }

 private:
  std::mutex mutex_;
  std::unordered_map<pid_t, LookUp> last_;
};

}  // namespace ahead::client::mount

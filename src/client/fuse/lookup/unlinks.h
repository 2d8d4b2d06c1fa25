// After an unlink, or a rename onto a name, the kernel takes one from the file's count of links. If
// another reply has given it the new count already, that can leave 0, and it then refuses to link
// the file. So such a reply waits until the kernel has counted.
#pragma once

#include <condition_variable>
#include <list>
#include <memory>

#include "base/mutex.h"
#include "client/fuse/share/share.h"

namespace ahead::client::mount {

class Unlinks {
 public:
  // The thread is about to remove that name. Its caller keeps the result until it has answered.
  // Null if the file has no other name.
  std::shared_ptr<void> begin(Share& share, pid_t thread, Ino folder, std::string_view name);
  // Before the kernel is given these attributes, on behalf of that thread.
  void await_counting(Share& share, const Inode& shown, pid_t thread);

 private:
  struct Unlink {
    Ino file;
    uint32_t links;  // before
    pid_t thread;
  };

  Mutex mutex_;
  std::condition_variable counted_;
  std::list<Unlink> uncounted_ AHEAD_GUARDED_BY(mutex_);
};

}  // namespace ahead::client::mount

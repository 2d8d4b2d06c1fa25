// The threads that may be about to copy the zeros with which a file's last page is padded.
//
// A read takes hold of a page, and only then looks at the file's size. If its thread loses the
// processor in between while the file grows, it copies the padding as if that were the new bytes,
// even though the page has been dropped. It never sleeps in between. So after the drop, growth
// waits until each such thread has slept or had its turn.
#pragma once

#include <set>

#include "base/mutex.h"
#include "client/fuse/caller/noted_threads.h"

struct fuse_session;

namespace ahead::client::mount {

// For one file, and any thread.
class Followers {
 public:
  // Before the answer to the GETATTR with which each read begins, or to a READ.
  void note_reader(pid_t thread) { threads_.note(thread); }
  // A reader may hold, or is about to be given, a page that is padded from that offset on.
  void note_padding(uint64_t from);
  // Once the kernel has no such page below that size, and before it may hear of the size.
  void await(uint64_t size, fuse_session* session);

 private:
  NotedThreads threads_;
  Mutex mutex_;
  std::set<uint64_t> paddings_ AHEAD_GUARDED_BY(mutex_);
};

}  // namespace ahead::client::mount

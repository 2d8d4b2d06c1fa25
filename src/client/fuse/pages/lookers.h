// The threads that may be about to drop a file's pages beyond a size that they have been given.
//
// A look-up or a `stat` takes a new size, and then drops the pages beyond it, dirty ones too, under
// no lock. If its thread loses the processor in between, a program can meanwhile lengthen the file
// and store to a mapping of the new part. So a resize waits until each such thread has got on.
// After a colleague has shortened the file, such a thread can also sleep for a round trip, until
// the new last page has been read. So the next write beyond that end waits too, even for a sleeper.
#pragma once

#include <atomic>
#include <memory>

#include "base/mutex.h"
#include "client/fuse/caller/noted_threads.h"

struct fuse_session;

namespace ahead::client::mount {

class SelfAccess;

// For one file, and any thread.
class Lookers {
 public:
  // Before an answer that has the file's size.
  void note(pid_t thread) { threads_.note(thread); }
  // Before the answer to a resize. The kernel ignores the sizes that it gets during that.
  void await(const SelfAccess& own, fuse_session* session);

  void note_size_given(uint64_t size);
  void note_resize(uint64_t size);
  // Before the answer to a write that ends there. True if a looker may cut the file below that.
  bool note_growth(uint64_t end);
  // Only if the kernel keeps no page from being read or written meanwhile.
  void await_even_asleep(fuse_session* session);
  // Lasts until a READ, or the WRITE of a page, has been answered.
  std::shared_ptr<void> note_busy_page();

 private:
  NotedThreads threads_;
  std::atomic<int> busy_pages_ = 0;
  Mutex mutex_;
  uint64_t largest_ AHEAD_GUARDED_BY(mutex_) = 0;  // size that the kernel may have
  uint64_t cut_to_ AHEAD_GUARDED_BY(mutex_) =
      UINT64_MAX;  // the least that it has been given below that
};

}  // namespace ahead::client::mount

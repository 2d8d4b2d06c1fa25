// The threads that may be about to drop a file's pages beyond a size that they have been given.
//
// A look-up or a `stat` takes a new size, and then drops the pages beyond it, dirty ones too, under
// no lock. If its thread loses the processor in between, a program can meanwhile lengthen the file
// and store to a mapping of the new part. So a resize waits until each such thread has got on.
#pragma once

#include "client/fuse/noted_threads.h"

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

 private:
  NotedThreads threads_;
};

}  // namespace ahead::client::mount

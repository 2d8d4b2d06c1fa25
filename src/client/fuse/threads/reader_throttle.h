// The kernel wakes a thread for each request while it holds the mount's one lock, and waking an
// idle core takes longer than most requests do. So only a few threads wait in the kernel. When
// requests come fast, those few are awake already, and the threads that finish take the next ones
// unwoken.
#pragma once

#include <semaphore.h>
#include <sys/types.h>

#include "base/mutex.h"

namespace ahead::client::mount {

class ReaderThrottle {
 public:
  ReaderThrottle() { sem_init(&called_, 0, 0); }
  ~ReaderThrottle() { sem_destroy(&called_); }

  // As read(), and like it a point at which the thread may be cancelled.
  ssize_t read_request(int device, void* buffer, size_t size);

 private:
  void await_turn(int device);
  void leave();

  Mutex mutex_;
  int reading_ AHEAD_GUARDED_BY(mutex_) = 0;  // or called to; never 0 while any rests
  int resting_ AHEAD_GUARDED_BY(mutex_) = 0;
  sem_t called_;
};

}  // namespace ahead::client::mount

// The kernel wakes a thread for each request while it holds the mount's one lock, and waking an
// idle core takes longer than most requests do. So only a few threads wait in the kernel. When
// requests come fast, those few are awake already, and the threads that finish take the next ones
// unwoken.
//
// A lone caller, such as `find`, would still have to wake one for each request. So after a long run
// of its requests only one thread reads, and polls for a moment before it sleeps. Nobody takes its
// place while it answers. Another thread stands by, and ends the run if that takes long.
// journal/mount-speed.md has the figures.
#pragma once

#include <absl/functional/function_ref.h>
#include <linux/fuse.h>
#include <semaphore.h>
#include <sys/types.h>

#include "base/mutex.h"

namespace ahead::client::mount {

class ReaderThrottle {
 public:
  ReaderThrottle() { sem_init(&called_, 0, 0); }
  ~ReaderThrottle() { sem_destroy(&called_); }

  // Calls `read` in its turn, which is to read `request` from the device, and returns its result
  // and errno. The thread may be cancelled here.
  ssize_t read_request(int device, const fuse_in_header& request,
                       absl::FunctionRef<ssize_t()> read);

 private:
  enum class Poll : uint8_t { not_tried, hit, missed };

  // True if the thread is to poll.
  bool await_turn(int device);
  void stand_by() AHEAD_REQUIRES(mutex_);
  // `request` is null if the read has failed.
  void leave(const fuse_in_header* request, Poll poll);
  bool has_lone_caller() const AHEAD_REQUIRES(mutex_);
  bool has_enough_readers() const AHEAD_REQUIRES(mutex_);

  Mutex mutex_;
  int reading_ AHEAD_GUARDED_BY(mutex_) = 0;  // or called to; 0 only if none rests or one stands by
  int resting_ AHEAD_GUARDED_BY(mutex_) = 0;
  bool has_standby_ AHEAD_GUARDED_BY(mutex_) = false;
  uint32_t caller_ AHEAD_GUARDED_BY(mutex_) = 0;
  uint64_t run_ AHEAD_GUARDED_BY(mutex_) = 0;  // how many requests in a row were `caller_`'s
  // How many requests go without polling after the next miss, and after the last.
  int backoff_ AHEAD_GUARDED_BY(mutex_) = 0, unpolled_ AHEAD_GUARDED_BY(mutex_) = 0;
  sem_t called_;
};

}  // namespace ahead::client::mount

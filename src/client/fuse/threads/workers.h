// The threads that serve the kernel's requests. libfuse's own loop has one limit for all users, and
// on reaching it reads nothing more: not the unlock for which its threads wait, nor a signal.
#pragma once

#include <fuse_lowlevel.h>
#include <linux/fuse.h>

#include <condition_variable>
#include <list>
#include <thread>

#include "base/mutex.h"
#include "client/fuse/threads/request_queue.h"
#include "client/fuse/threads/slow_calls.h"

namespace ahead::client::mount {

class Workers {
 public:
  // `is_own` says whether a thread is the daemon's. `fail` answers a request with an error.
  Workers(fuse_session* session, std::function<bool(pid_t)> is_own,
          std::function<void(uint64_t request, int error)> fail)
      : session_(session), fail_(std::move(fail)), queue_(std::move(is_own)) {}

  // Serves requests until the mount has gone or stop() is called, and waits for those in hand.
  void run();
  // Begins an orderly stop. From now on a request that would change the share gets ENOTCONN
  // untried, so its caller can repeat it on the next mount. Holding it instead would keep its file
  // or folder locked in the kernel, and a request in hand may need that lock.
  // False if some earlier one has still not been answered at the deadline.
  bool finish_changes(Clock::time_point deadline);
  // Later requests fail. They are still read until those in hand have ended, since one of these may
  // be waiting for the kernel: a WRITE for the answer to its question about the cached pages.
  void stop();

  std::vector<UnplacedWait> waits_of(uid_t user);
  // Just before a request is answered, while its caller cannot have ended. If an orderly stop has
  // cut it short and it can have had no effect, its EIO becomes ENOTCONN. False if it is not to
  // be answered after all: see kernel/succession.h.
  static bool note_answer(fuse_out_header& answer);

  // For the handler of a wait for a lock. Whether others of its user's are waiting for a thread.
  // One of them may want a lock that is free, and hold the one for which everybody else waits.
  static bool is_wanted_elsewhere();
  // Has this thread's request served again later, from its start. It must get no answer now.
  static void put_back();
  // Whether a thread has yet to answer a RELEASE of such a node that came before this one's
  // request.
  static bool has_overtaken_release(const std::function<bool(uint64_t node)>& matters);

 private:
  using Entry = RequestQueue::Entry;
  using Thread = std::list<std::thread>::iterator;

  // With no request, it begins by reading one. False if the system allows no more threads.
  bool start_thread(Entry* first) AHEAD_REQUIRES(mutex_);
  void start_queued() AHEAD_REQUIRES(mutex_);
  void work(Thread self, Entry* next);
  // Null if that request has been queued or dealt with.
  Entry* admit(const fuse_buf& message);
  // Returns the next for this thread, if one was queued.
  Entry* serve(Entry& entry, const fuse_buf& message);
  void release_interrupted() AHEAD_REQUIRES(mutex_);
  void note_unmount();
  bool is_changing() const AHEAD_REQUIRES(mutex_);

  fuse_session* const session_;
  const std::function<void(uint64_t, int)> fail_;
  Mutex mutex_;
  std::condition_variable changed_;
  RequestQueue queue_ AHEAD_GUARDED_BY(mutex_);
  SlowCalls slow_calls_;
  std::list<std::thread> threads_ AHEAD_GUARDED_BY(mutex_), ended_threads_ AHEAD_GUARDED_BY(mutex_);
  size_t idle_ AHEAD_GUARDED_BY(mutex_) = 0;  // threads that read, or wait their turn to
  bool refuses_changes_ AHEAD_GUARDED_BY(mutex_) = false,
                        is_stopping_ AHEAD_GUARDED_BY(mutex_) = false,
                        is_stopped_ AHEAD_GUARDED_BY(mutex_) = false;
};

}  // namespace ahead::client::mount

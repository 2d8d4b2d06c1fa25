// Makes syncfs wait for unsaved writes, though the kernel tells a FUSE daemon nothing of that call.
//
// syncfs does wait for the kernel's flusher thread. A barrier is a hidden file that holds up the
// flusher for as long as we do not answer a WRITE of its page, which we do once the real writes are
// saved. If they are lost, or the daemon dies, the WRITE fails, and the kernel reports that from
// syncfs. A helper process raises it, in one of two ways:
//
// - From Linux 6.16 on, it closes the file. That waits for the WRITE, with the inode marked as
//   being written back, and the flusher waits for such an inode.
// - Before that, a close marks nothing while it waits. So it calls `write`, which waits for the
//   WRITE with a second, dirty page locked. See journal/syncfs-on-older-kernels.md.
//
// So a write returns only once it is behind a barrier that stands, or has been saved. Whatever goes
// wrong with a barrier therefore costs only time.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/fd.h"
#include "base/mutex.h"
#include "client/fuse/kernel/self_access.h"
#include "client/fuse/writeback/sync_helper.h"

struct fuse_in_header;

namespace ahead::client::mount {

// It is lowered when the last write behind it lets go of it.
struct SyncBarrier {
  uint64_t node = 0;
  std::atomic<int> error = 0;  // with which one of them was lost
};

// For any thread.
class SyncBarriers {
 public:
  static bool is_barrier(uint64_t node) { return (node & kFirstNode) == kFirstNode; }

  // Before any request is served. `device` is the mount's /dev/fuse.
  void begin(int device, const std::string& mount_path, bool may_miss_writes);
  // Once requests are served. Finds out by trial what this kernel does, since vendors backport.
  void probe();
  void await_probe() const { is_probed_.wait(false); }
  // Whether a page counts as being written until its WRITE is answered. Before Linux 6.16 the
  // kernel sends a copy, and so holds nothing meanwhile.
  bool does_kernel_await_pages() const { return awaits_pages_; }
  // Otherwise a write must not return before it is saved.
  bool must_writes_wait() const { return await_probe(), !can_stand_ && !may_miss_writes_; }
  // Returns once the pages that the kernel has queued for writing have all been read from it. The
  // RELEASE of a hidden file goes through the same queue.
  Status pass_marker(SelfAccess& self_access);
  // Lowers all that are left, with an error.
  void end();

  // One that stands or is being raised. Null if this kernel can have none.
  std::shared_ptr<SyncBarrier> barrier_for_a_write();
  // Until it stands, or the writes behind it have been judged. False if syncfs may not hear that
  // some of them were lost.
  bool await(uint64_t node);

  // Answers this request of the kernel's, if it is about a barrier.
  bool intercept(std::span<const char> request);

 private:
  static constexpr uint64_t kFirstNode = uint64_t{3}
                                         << 62;  // no Node has both bits, and this is kPrivateNode

  struct State {
    std::vector<uint64_t> held_writes;  // their requests' ids
    uint64_t held_offset = 0;           // of the one page that SyncTask::hold_page needs held
    bool is_raised = false;             // as the helper has said
    bool is_marker = false;             // it ends with its RELEASE
    int error = 0;                      // it has been lowered, and waits for a WRITE to fail
  };

  bool ask_helper(SyncTask question);
  void start_helper() AHEAD_REQUIRES(mutex_);
  std::string path_of(uint64_t node) const;
  void lower(uint64_t node, int error);
  void answer(const fuse_in_header& header, const char* arguments);
  void reply(uint64_t request, int error, std::string_view bytes = {}) const;
  void reply_to_write(uint64_t request, int error) const;

  std::atomic<bool> is_probed_ = false, can_stand_ = false, awaits_pages_ = false;
  bool may_miss_writes_ = false;  // see ClientConfig
  // Of each barrier's name, which ends with its node. It is random, so that only the helper knows
  // it.
  std::string prefix_;
  std::string folder_;
  int device_ = -1;

  Mutex mutex_;
  std::condition_variable changed_;
  std::map<uint64_t, State> states_ AHEAD_GUARDED_BY(mutex_);
  std::weak_ptr<SyncBarrier> newest_ AHEAD_GUARDED_BY(mutex_);
  uint64_t last_node_ AHEAD_GUARDED_BY(mutex_) = kFirstNode;
  Clock::time_point newest_since_ AHEAD_GUARDED_BY(mutex_);
  pid_t helper_ AHEAD_GUARDED_BY(mutex_) = 0;
  Fd to_helper_;
  bool ended_ AHEAD_GUARDED_BY(mutex_) = false;
};

}  // namespace ahead::client::mount

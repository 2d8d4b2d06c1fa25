// The daemon as a user of its own mount, which is how it makes the kernel move a folder, learn a
// file's size or drop its pages, and how it learns that a write() is over.
//
// Such a call can wait, unkillably, for a request that only the daemon can answer. If the waiting
// thread kept /dev/fuse open, a killed daemon would never end, and neither would its callers. So
// each such call has a thread, and those share a table of descriptors that is not the daemon's.
#pragma once

#include <sys/types.h>

#include <asio/thread_pool.hpp>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <future>
#include <optional>
#include <set>
#include <string>

#include "base/mutex.h"
#include "base/result.h"
#include "client/fuse/caller/system_call.h"
#include "fs/inode.h"

namespace ahead::client::mount {

// A second kByInodeFolder in the root, whose name only the daemon knows. Any user can keep the
// kernel's lock on the public one for as long as a volume is down.
const std::string& private_folder();

class SelfAccess {
 public:
  SelfAccess();
  ~SelfAccess() { end(); }

  // Once it is mounted, and before any request is served.
  Status begin(const std::string& mount_path);
  // For a later user of a shared host, whose device is known.
  void begin(const std::string& mount_path, dev_t device);
  // Once requests are served. Later calls then need no lock on the root.
  void look_up_private_folder();
  // Waits for the calls that have begun, and fails later ones.
  void end();

  dev_t device() const { return device_; }
  const std::string& mount_path() const { return mount_path_; }
  bool is(pid_t thread) const;
  bool has_ended() const;

  // Walks the path, which starts with a slash at the share's root. The cache answers.
  Result<Ino> look_up(const std::string& path);
  // Returns the size that the kernel then has.
  Result<uint64_t> look_up(Ino file, std::string_view prefix = {});
  // The same, for all that it has.
  Result<KernelInode> inode_of(Ino file, std::string_view prefix);
  // Mapped ones too.
  Status drop_pages(Ino file, std::string_view prefix = {});
  // From Linux 5.16 on. Before, a close takes the file's lock, which lseek holds during a GETATTR.
  static inline std::atomic<bool> can_skip_flush = false;
  // Has the kernel send a REMOVEXATTR. It holds the file's lock meanwhile, as it does throughout a
  // write(), so that request never comes between the parts of one. False if it was not sent.
  bool ask_between_writes(Ino file);
  // Prefixes to the number of an open file. Its look-up then waits for no unsaved write, and with
  // the second it may tell the kernel of growth: see KernelSize.
  static constexpr std::string_view kAtOnce = "at-once-", kToGrow = "at-once-to-grow-";
  // Opens it at once, for reading. The descriptor can be used only in the calls below. One that
  // `is_kept` gives EMFILE before the table is full, so that there is always room for brief ones.
  std::shared_future<Result<int>> open_later(Ino file, int flags, bool is_kept);
  void close_later(std::shared_future<Result<int>> descriptor);

  // `call` gives false and sets errno if it fails. It may use no descriptor of the daemon's.
  Status run(const std::function<bool()>& call);
  // Likewise, but it does not wait. False if the mount has ended, and the call is not made.
  bool start(std::function<void()> call, asio::thread_pool* on = nullptr);
  // As run(), for a call that goes by the mount's path. That may have been moved or covered.
  Status visit(const std::function<bool()>& call);

 private:
  std::string path_of(Ino file, std::string_view prefix = {}) const;
  bool is_at_its_path() const;

  std::string mount_path_;
  std::atomic<dev_t> device_ = 0;
  mutable Mutex mutex_;
  std::condition_variable finished_;
  size_t calls_ AHEAD_GUARDED_BY(mutex_) = 0;  // that have been started and are not over
  bool ended_ AHEAD_GUARDED_BY(mutex_) = false;
  std::set<pid_t> threads_ AHEAD_GUARDED_BY(mutex_);
  // For when no thread can be started, as when jobs' checkpoints have used up RLIMIT_NPROC.
  std::optional<asio::thread_pool> spare_thread_;
  // Without can_skip_flush. A close that waited on the spare thread could hold up the very request
  // that it waits for.
  std::optional<asio::thread_pool> closer_;
  asio::thread_pool starter_{1};  // whose threads inherit its table of descriptors
};

}  // namespace ahead::client::mount

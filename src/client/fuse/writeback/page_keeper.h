// The daemon's grip on the stores to mappings, which stay in the kernel's pages until it writes
// them back. A linker maps its output, stores to it and renames it, and whoever finds the new name
// must find those bytes.
//
// So the daemon keeps a read-only descriptor of each file that is open for reading and writing, as
// any file must be to be stored to. sync_file_range on that takes none of the kernel's locks on
// files or folders, and so works while the kernel holds them for a RENAME that awaits its answer.
// The descriptor makes F_SETLEASE refuse a write lease, as NFS does without a delegation.
#pragma once

#include <fcntl.h>

#include <condition_variable>
#include <map>
#include <memory>
#include <shared_mutex>
#include <unordered_map>

#include "base/mutex.h"
#include "client/daemon/client.h"
#include "client/fuse/kernel/self_access.h"
#include "client/fuse/share/advisory_locks.h"
#include "client/fuse/writeback/sync_barriers.h"
#include "client/fuse/writeback/untold_losses.h"

namespace ahead::client::mount {

// For any thread.
class PageKeeper {
 public:
  // The descriptor of one file, which is closed when the last of its holders lets go.
  struct Grip;
  // By this flag the mount knows the keeper's own open, which needs no handle and drops no page.
  static constexpr int kOpenFlag = O_NONBLOCK;

  PageKeeper(Client& client, const AdvisoryLocks& advisory_locks, SelfAccess& self_access,
             SyncBarriers& barriers, UntoldLosses& untold_losses)
      : client_(client),
        advisory_locks_(advisory_locks),
        self_access_(self_access),
        barriers_(barriers),
        untold_losses_(untold_losses) {}
  ~PageKeeper();

  // For a later user of a shared host, before any other call. The first reads /dev/fuse for all.
  void share_device_with(PageKeeper& first) { reader_ = &first; }

  // For a handle that reads and writes, before its open is answered.
  std::shared_ptr<Grip> grip(Ino file);
  // Before the kernel is given a page that a mapping could store to. Returns once jobs write the
  // file only through the mount, as they then do until the grip ends: see MappedFiles.
  void keep_jobs_to_pages(Ino file);
  bool are_jobs_kept_to_pages(Ino file);
  // Returns once the kernel has sent every earlier store, and each WRITE has been answered. Whether
  // they were saved is for OpenInode to say. ESTALE asks the kernel to start the call again.
  Status write_back(Ino file);
  // When the kernel drops dirty pages it sends one at a time and waits for each, so that 2 MiB take
  // half a minute at 60 ms. On seeing that, this has the rest of the file sent at once.
  void note_page_write(Ino file, uint64_t offset, size_t size);

  // Where the kernel does not wait for pages itself, write_back() must know which WRITEs have left
  // /dev/fuse. So there one thread at a time reads that, while it has the result of this.
  std::unique_lock<std::mutex> turn_to_read();
  void note_request(const fuse_in_header& request);
  void note_reply(uint64_t request);

 private:
  std::shared_ptr<Grip> find(Ino file);
  Status write_back(Ino file, const Result<int>& descriptor);
  Status await_page_writes(Ino file);
  SaveStores saver_of(Ino file);
  void keep_writing_back();

  // For threads that may outlast the keeper.
  struct Self {
    std::shared_mutex in_use;
    PageKeeper* keeper = nullptr;
  };

  const std::shared_ptr<Self> self_{new Self{.keeper = this}};
  Client& client_;
  const AdvisoryLocks& advisory_locks_;
  SelfAccess& self_access_;
  SyncBarriers& barriers_;
  UntoldLosses& untold_losses_;
  PageKeeper* reader_ = this;
  std::mutex reading_;
  Mutex mutex_;
  std::condition_variable answered_;
  std::unordered_map<Ino, std::weak_ptr<Grip>> grips_ AHEAD_GUARDED_BY(mutex_);
  std::map<uint64_t, Ino> page_writes_
      AHEAD_GUARDED_BY(mutex_);  // that have yet to be answered, by their requests' ids
  bool is_writing_back_ AHEAD_GUARDED_BY(mutex_) = false;  // keep_writing_back() is due
};

}  // namespace ahead::client::mount

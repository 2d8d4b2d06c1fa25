// All that the mount keeps for one user, and what the users of a shared host have in common.
#pragma once

#include <fuse_lowlevel.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <set>
#include <thread>

#include "base/clock.h"
#include "base/mutex.h"
#include "client/fuse/caller/narrow_numbers.h"
#include "client/fuse/inode/handles.h"
#include "client/fuse/inode/open_names.h"
#include "client/fuse/inotify/mirrors.h"
#include "client/fuse/inotify/watchers.h"
#include "client/fuse/kernel/traits.h"
#include "client/fuse/lookup/unlinks.h"
#include "client/fuse/lookup/walk.h"
#include "client/fuse/state/folder_locks.h"
#include "client/fuse/threads/reader_throttle.h"
#include "wire/net/own_revocation.h"

namespace ahead::client::mount {

class Request;
class SharedHost;

// The kernel reports every signal, and programs do not expect EINTR from a disk. So a wait ends
// early only as Interruptible says. The handler's own answer is then dropped.
class Interrupts {
 public:
  Interrupts();

  void add(Request& request);
  void remove(Request& request);

 private:
  void watch(std::stop_token stop);

  // libfuse holds a request's lock while it calls add(), and the watcher takes that lock to answer.
  // So it answers under the first of these alone, which only keeps the requests from ending.
  std::mutex looking_;
  Mutex mutex_;
  std::condition_variable_any added_;
  std::set<Request*> requests_ AHEAD_GUARDED_BY(mutex_);
  std::jthread watcher_;
};

// What all requests of one user share.
struct MountState {
  // `earlier` is the first user's, for a later user of a shared host.
  explicit MountState(Client& client, MountState* earlier = nullptr, uint64_t handles_from = 0)
      : first(earlier ? *earlier : *this),
        share(client),
        advisory_locks(client.index_path()),
        handles(share, kernel_files, handles_from) {
    client.heed_untold_losses(std::bind_front(&UntoldLosses::concerns, common->untold_losses));
  }

  // This user, and on a shared host all the others, who have the same names in the kernel.
  std::vector<MountState*> all_users();
  bool is_revoked() const { return revocation && revocation->is_revoked(); }

  // What describes the kernel's inodes, and so is the same for all users.
  struct Common {
    KernelFiles kernel_files;
    PendingSizes pending_sizes;
    Unlinks unlinks;
    Mirrors mirrors;
    const std::shared_ptr<UntoldLosses> untold_losses = std::make_shared<UntoldLosses>();
  };

  MountState& first;
  const std::shared_ptr<Common> common = &first == this ? std::make_shared<Common>() : first.common;
  KernelFiles& kernel_files = common->kernel_files;
  SyncBarriers sync_barriers;  // only the first user's are used
  Share share;
  SelfAccess self_access;
  DentryTracker dentries{share, self_access};
  Walks walks{share, dentries, self_access};
  OpenNames open_names{share, self_access, dentries, kernel_files};
  AdvisoryLocks advisory_locks;
  PageKeeper page_keeper{share.client(), advisory_locks, self_access, sync_barriers,
                         *common->untold_losses};
  Handles handles;
  Interrupts interrupts;
  NarrowNumbers narrow_numbers;
  ReaderThrottle reader_throttle;
  fuse_session* session = nullptr;
  std::atomic_flag negotiated;
  std::optional<uid_t> only_user;  // where the kernel leaves it to us to refuse the others
  SharedHost* host = nullptr;
  uid_t local_uid = 0;                        // on a shared host
  const OwnRevocation* revocation = nullptr;  // likewise
  const MountParts parts{share, self_access, dentries, handles};
  Echoes echoes{parts};
  MirrorEchoes mirror_echoes{parts, common->mirrors};
  Watchers watchers{
      {parts, MountTraits::does_kernel_check ? static_cast<EchoPlayer&>(mirror_echoes) : echoes}};
  FolderLocks folder_locks;  // only the first user's are used; last, since its threads use the rest
};

}  // namespace ahead::client::mount

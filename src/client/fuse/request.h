// One FUSE request, which is answered exactly once: by its handler, or early if it is interrupted.
#pragma once

#include <fuse_lowlevel.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <set>
#include <thread>

#include "base/clock.h"
#include "client/fuse/handles.h"
#include "client/fuse/narrow_numbers.h"
#include "client/fuse/open_names.h"
#include "client/fuse/reader_throttle.h"
#include "client/fuse/unlinks.h"
#include "client/fuse/walk.h"
#include "client/fuse/watchers.h"
#include "wire/net/own_revocation.h"

namespace ahead::client::mount {

class Request;
class SharedHost;

// What may end a request before its handler is done. A call that has failed must have no later
// effect, so a handler narrows this before it does anything that cannot be taken back.
enum class Interruptible : uint8_t {
  yes,           // if its thread is being killed, or has been told to stop and has waited a while
  if_killed,     // so that no caller is left to be misled
  when_cut_off,  // as `yes`, but only while the servers do not answer, and it gives EIO
  no,
  too_late,  // it has been answered
};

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
  std::mutex looking_, mutex_;
  std::condition_variable_any added_;
  std::set<Request*> requests_;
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
  static inline std::atomic<bool> can_map_direct_files = false;  // from Linux 6.6 on
  static inline std::atomic<bool> is_exported = false;           // see gateway/export.h
  std::optional<uid_t> only_user;  // where the kernel leaves it to us to refuse the others
  SharedHost* host = nullptr;
  uid_t local_uid = 0;                        // on a shared host
  const OwnRevocation* revocation = nullptr;  // likewise
  Echoes echoes{*this};
  Watchers watchers{*this};
};

// Whose request it is. `handle` is that of the open file which it names, or 0.
Result<MountState*> user_of(fuse_req_t request, uint64_t handle);

class Request {
 public:
  Request(fuse_req_t request, MountState& served, Interruptible interruptible);
  Request(const Request&) = delete;
  ~Request();

  MountState& mount;
  const pid_t thread;
  const uid_t user;  // on this machine
  const gid_t group;
  const mode_t umask;  // only in a request that makes something
  const Clock::time_point started = Clock::now();
  fuse_ino_t node = 0;              // that it is about
  std::shared_ptr<void> unlinking;  // see Unlinks::begin

  Walk& walk();
  bool is_self_access() const { return mount.self_access.is(thread); }
  bool is_from_32_bit_program() { return !walk().call() && is_32_bit_program(thread); }
  bool interrupted() const { return interrupted_; }

  // EINTR if the request has been answered already. Its handler must then have no more effects.
  Status set_interruptible(Interruptible interruptible);
  // Linux has one lock for all the moves between folders of a file system, and this request's
  // caller holds it. If the servers of this folder are down for long, and another move is waiting,
  // it is let go as an interrupted one would be, and gets EIO.
  void note_move_lock(Ino folder);
  // Linux holds a file's lock during its fsync, and a writer waits for that even if it is killed.
  // If one does so in an outage, this request gets EINTR. Its writes stay on their way.
  void note_file_lock();
  // For a gateway's request that an NFS client may send again. The NFS server has few threads, so
  // while only some volumes are down, those that would wait for one get ETIMEDOUT: "try later".
  Status note_repeatable();
  // Comes before a change to this inode. In a known outage, the caller then waits with nothing
  // sent.
  Status await_servers(Ino ino);
  // A change cannot be recalled, so it expires after some seconds, and is then sent again. Its
  // caller can be let go only while the latest has expired, and gets EIO: it may have been made.
  Result<Verdict> deliver(Ino ino, const SendChange& send);
  // Those two, around Walk::change.
  Status change(std::vector<Mutation> mutations);
  // If the caller is let go before the next call of this, it leaves that handle's writes behind.
  // They must land on top of nobody's: see OpenInode::abandon. Jobs here wait for them instead.
  void note_unsaved(std::shared_ptr<Handle> handle);

  // Calls one of the fuse_reply functions. False if the answer reached nobody.
  bool reply(auto function, auto... arguments) {
    const fuse_req_t request = unanswered_.exchange(nullptr);
    if (!request) return false;
    fuse_req_interrupt_func(request, nullptr, nullptr);
    // The thread's next request may come at once.
    if (walk_ && !MountState::is_exported) mount.walks.keep(thread, std::move(walk_));
    if (is_in_deleted_snapshot()) return fuse_reply_err(request, ESTALE), false;
    return function(request, arguments...) == 0;
  }
  // For a wait for a lock that holds nothing. True if it has given its thread to another of its
  // user's, and will be served again from its start. Its handler must then return.
  bool give_way();
  // From any thread. Answers it, if its thread's signals allow that.
  bool try_to_abandon();

 private:
  // The cache never goes back, so if it has answered from a later snapshot, it still shows that.
  bool is_in_deleted_snapshot() const;

  bool holds_up_other_moves();
  bool holds_up_nfs_server() const;
  bool holds_up_killed_writer();

  std::atomic<fuse_req_t> unanswered_;
  std::mutex mutex_;  // for the next five
  Interruptible interruptible_;
  Clock::time_point may_be_changing_until_;
  std::shared_ptr<Handle> unsaved_;
  std::optional<uint64_t> unsaved_batches_;
  std::shared_ptr<void> jobs_waiting_;
  std::atomic<bool> interrupted_ = false;
  std::atomic<bool> is_repeatable_ = false;
  std::atomic<Ino> moves_in_ = Ino::none;
  std::atomic<bool> holds_file_lock_ = false;
  Clock::time_point next_look_for_waiters_;  // the watcher's alone
  std::unique_ptr<Walk> walk_;
};

}  // namespace ahead::client::mount

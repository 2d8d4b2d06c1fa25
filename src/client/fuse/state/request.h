// One FUSE request, which is answered exactly once: by its handler, or early if it is interrupted.
#pragma once

#include "base/mutex.h"
#include "client/fuse/state/mount_state.h"

namespace ahead::client::mount {

// Whose request it is. `handle` is that of the open file which it names, or 0.
Result<MountState*> user_of(fuse_req_t request, uint64_t handle);

class Request final : public PendingCall {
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

  // A LOOKUP says which name it is for, at its first call of this.
  Walk& walk(const Place& looked_up = {});
  bool is_self_access() const { return mount.self_access.is(thread); }
  bool is_from_32_bit_program() { return !walk().call() && is_32_bit_program(thread); }
  bool interrupted() const { return interrupted_; }

  Status set_interruptible(Interruptible interruptible) override;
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
  Result<Verdict> deliver(Ino ino, const SendChange& send) override;
  // Those two, around Walk::change.
  Status change(std::vector<Mutation> mutations);
  void note_unsaved(std::optional<HandleId> id) override;
  bool has_mount_ended() const override { return mount.self_access.has_ended(); }

  // Calls one of the fuse_reply functions. False if the answer reached nobody.
  bool reply(auto function, auto... arguments) {
    const fuse_req_t request = unanswered_.exchange(nullptr);
    if (!request) return false;
    fuse_req_interrupt_func(request, nullptr, nullptr);
    // The thread's next request may come at once.
    if (walk_ && !MountTraits::is_exported) mount.walks.keep(thread, std::move(walk_));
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
  Mutex mutex_;
  Interruptible interruptible_ AHEAD_GUARDED_BY(mutex_);
  Clock::time_point may_be_changing_until_ AHEAD_GUARDED_BY(mutex_);
  std::shared_ptr<Handle> unsaved_ AHEAD_GUARDED_BY(mutex_);
  std::optional<uint64_t> unsaved_batches_ AHEAD_GUARDED_BY(mutex_);
  std::shared_ptr<void> jobs_waiting_ AHEAD_GUARDED_BY(mutex_);
  std::atomic<bool> interrupted_ = false;
  std::atomic<bool> is_repeatable_ = false;
  std::atomic<Ino> moves_in_ = Ino::none;
  std::atomic<bool> holds_file_lock_ = false;
  Clock::time_point next_look_for_waiters_;  // the watcher's alone
  std::unique_ptr<Walk> walk_;
};

}  // namespace ahead::client::mount

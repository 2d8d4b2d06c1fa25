// What all of one user's descriptors of one inode share: its unsaved writes and its locks. Both go
// in one stream, so that the server refuses the writes of a holder that has lost its locks.
//
// The writes are a WritebackQueue's, and what the kernel believes is the KernelFile's. This class
// gives the queue its lock, its threads and its servers, and does all the waiting.
#pragma once

#include <chrono>
#include <condition_variable>
#include <map>
#include <memory>
#include <set>

#include "base/clock.h"
#include "client/fuse/inode/kept_lock.h"
#include "client/fuse/inode/kernel_file.h"
#include "client/fuse/inode/pending_call.h"
#include "client/fuse/lookup/dentry_tracker.h"
#include "client/fuse/writeback/writeback_queue.h"

namespace ahead::client::mount {

struct LockOwner {
  uint64_t id = 0;
  bool flock = false;
  auto operator<=>(const LockOwner&) const = default;
};

// The request that releases all of an owner's locks.
Mutation whole_unlock(Ino file, LockOwner owner);

// For any thread.
class OpenInode final : public std::enable_shared_from_this<OpenInode>, WritebackQueue::Driver {
 public:
  OpenInode(Share& share, WriteBudget& budget, WriteSpool& spool, std::shared_ptr<KernelFile> file);
  ~OpenInode();

  Ino ino() const { return ino_; }
  bool has_stream(StreamId id);
  // The name that it was last opened by, or given on this mount. It may have lost that since.
  void note_place(Place place);
  Place place();
  // False only if it is known not to be that inode, nor to have a name anywhere below it.
  bool may_be_within(Ino moved);

  // Reading.

  // The cached inode, with the unsaved writes.
  Result<Inode> attributes();
  // The same without waiting for appends, so its size may count some twice.
  std::optional<Inode> rough_attributes();
  // Pass these on to KernelPages with the present size, and take no write in between.
  void note_size_given(uint64_t size);
  void note_size_taken(uint64_t size);
  Result<size_t> read(uint64_t offset, std::span<char> buffer);
  // Sees to it that the cache is not left stale for long, and that a lost lock is noticed.
  Status keep_fresh();
  // An open has just confirmed the cache, which says nothing about a lock.
  void note_open();

  // Writing.

  // `call` is that of `write.thread`, if it can be seen.
  Status write(PendingCall& request, Write write, const std::optional<WriteCall>& call,
               const Guards& guards);
  // A write() can end short, as at a bad address. This says that the thread is in none now, or
  // without a thread that nobody is, so that other clients need not wait for the rest.
  void end_call(std::optional<pid_t> thread = {});
  // An append whose caller cannot be seen is taken to go on until end_call(). While there is one,
  // this keeps calling `end_it`, unless another thread is doing so.
  void end_unseen_calls(const std::function<void()>& end_it);
  // Saves them in this stream, in the same round trip as the unsaved writes, and gives them their
  // time.
  Status change(PendingCall& request, std::vector<Mutation> mutations, const Guards& guards);
  // For a change that touches only the file's times, which its unsaved writes leave open anyway. It
  // follows them, and is saved or lost as they are. False, and nothing is done, if there are none.
  bool add_to_unsaved(const Mutation& change, HandleId handle,
                      std::shared_ptr<SyncBarrier> barrier);
  // Waits until every earlier write has been saved or has failed.
  void drain();
  // The same for so many batches, and for at most that long. False if they are not yet judged.
  bool drain(uint64_t batches, std::chrono::nanoseconds at_most);
  // As in WritebackQueue.
  uint64_t send_now();
  bool abandon(HandleId handle, uint64_t batches);
  bool has_unsaved();
  bool has_unsaved_under(StreamId guard);
  std::set<pid_t> unsaved_writers();

  // Lost writes: see WriteLosses.

  uint64_t losses(bool only_writes = false);
  Status report_loss_since(uint64_t losses, HandleId handle, bool only_writes = false);
  bool has_lost_writes_of(HandleId handle);
  bool was_superseded(HandleId handle);
  // Counts a loss, unless one has been counted since losses() gave `earlier_losses`.
  void note_lost_pages(HandleId handle, uint64_t earlier_losses, int error);
  // Nothing if there is none.
  std::optional<Status> report_loss_under(StreamId locks,
                                          const std::function<Releaser()>& releaser);
  void note_told_of_loss(HandleId handle);

  // Locks.

  // While one of these lasts, nobody else on this client takes or releases a lock on the file.
  class LockTurn {
   public:
    // To release locks.
    explicit LockTurn(OpenInode& inode);
    // To ask for one, or for an unlock. It comes after the releases that have been announced.
    LockTurn(OpenInode& inode, LockOwner owner, HandleId through);
    ~LockTurn();

   private:
    OpenInode& inode_;
    std::unique_lock<std::mutex> locking_;
  };
  // While it lasts, requests for locks wait. Null if there is nothing to release.
  using Announcement = std::shared_ptr<OpenInode>;
  Announcement announce_release(LockOwner owner);
  Announcement announce_release(HandleId taken_through);

  // `request` is a Verb::lock. EAGAIN if another holds it. Afterwards the cache is up to date.
  Status lock(const LockTurn&, const Mutation& request, HandleId through, const Guards& guards);
  Result<std::optional<HeldLock>> test_lock(const Mutation& request);
  // Tells the servers that the locks may end that soon.
  void warn_of_release(HandleId closed, Time within);
  // Until when the kernel may yet tell of the last close that ends another owner's lock.
  Clock::time_point expects_release_until(LockOwner asker);
  // Ends early if a lock is released on this client.
  void wait_for_unlock(std::chrono::nanoseconds at_most);
  std::vector<LockOwner> lock_owners(HandleId taken_through);
  std::map<LockOwner, HandleId> lock_owners();
  bool holds_locks(LockOwner owner);
  bool ends_last_lock(const LockTurn&, const Mutation& request);
  // The stream that holds the locks, if there are any and they are not known to be lost.
  std::optional<StreamId> guard();
  // Ends that stream, so that the server takes the locks for lost and not for released.
  void lose_locks();
  bool has_locks();
  void stop_keeping_lock(const LockTurn&) { give_back_kept_lock(); }
  // For F_GETLK: which process an owner of fcntl locks is, or 0 if it is not known.
  void note_process(uint64_t owner, pid_t process);
  pid_t process_of(uint64_t owner);

  const std::shared_ptr<KernelFile> kernel;
  std::atomic<Version> size_told_at = UINT64_MAX;  // the content's, at the latest lock
  std::atomic<bool> is_read_by_jobs = false;       // or has been, through the kernel's pages
  std::atomic<bool> locked_while_mapped = false;   // see Mutation::kMapped
  // The latest such lock was refused, so another machine may be storing to the file.
  std::atomic<bool> mapping_may_be_stale = false;

 private:
  // For the queue, which calls them under the mutex.
  std::optional<Inode> cached_inode() const override;
  Time now() const override { return share_.client().now(); }
  std::chrono::nanoseconds first_life() const override { return share_.first_life(); }
  Deadline deadline(std::chrono::nanoseconds life) const override;
  void submit(Batch batch, uint64_t attempt) override;
  bool start_look(WritebackQueue::Look look) override;
  void note_saved(const Inode& file, const Verdict& verdict) override AHEAD_REQUIRES(mutex_);
  void close_stream(StreamId stream) override AHEAD_REQUIRES(mutex_);
  bool holds_locks() const override AHEAD_REQUIRES(mutex_) { return !lock_owners_.empty(); }
  std::shared_ptr<void> note_unsaved_writes() override;
  std::shared_ptr<void> hold_up_jobs(Guards& guards) override;
  std::shared_ptr<void> note_lossy_file() override;

  std::optional<Inode> with_unsaved_size() const AHEAD_REQUIRES(mutex_);
  // These let go of the mutex while they wait.
  void drain(MutexLock& lock) AHEAD_REQUIRES(mutex_);
  void drain_appends(MutexLock& lock) AHEAD_REQUIRES(mutex_);
  Status need_stream(MutexLock& lock) AHEAD_REQUIRES(mutex_);
  Status await_refusal(MutexLock& lock, PendingCall& request, HandleId through, bool is_a_part)
      AHEAD_REQUIRES(mutex_);

  // Returns what must last until the write has been taken.
  Result<std::shared_ptr<void>> await_room(PendingCall& request, const Write& write,
                                           const std::optional<WriteCall>& call,
                                           const Guards& guards);
  bool may_lack_room(const Write& write);
  bool drain_if_short_of_room(const Write& write);
  void await_the_rest() AHEAD_REQUIRES(mutex_);
  void look_for_holes();
  void look_under_pages();
  Result<Verdict> exchange(StepWriter steps, Guards guards = {},
                           const std::function<void()>& if_passed = {}, Expires expires = {},
                           bool follows_writes = false);

  Status unlock(Mutation request);
  std::vector<wire::Lock> ranges_after(const Mutation& request) const AHEAD_REQUIRES(mutex_);
  // Asks the servers whether the locks still hold, and brings the cached inode up to date.
  Status confirm_locks();
  // Whether that version may be the work of whoever got the locks after this client lost them.
  bool may_be_next_holders(Version content) const AHEAD_REQUIRES(mutex_);
  bool is_leased();
  // These three need locking_. The first gives the kept lock back unless it returns true.
  bool keep_lock_for(const Mutation& request, bool is_guarded);
  bool renew_kept_lock(const Mutation& request);
  void give_back_kept_lock();
  void give_back_unless_renewed(Time term_end);
  Announcement announce_release_if(const std::function<bool(LockOwner, HandleId)>& is_released);

  Share& share_;
  WriteBudget& budget_;
  const Ino ino_;

  std::mutex locking_;  // see LockTurn; before turn_
  std::mutex turn_;  // held to add to the stream, and across a batch that may fail; before mutex_
  Mutex mutex_;
  std::condition_variable changed_;
  Clock::time_point fresh_at_ AHEAD_GUARDED_BY(mutex_) = Clock::now();
  Place place_ AHEAD_GUARDED_BY(mutex_);

  WritebackQueue queue_ AHEAD_GUARDED_BY(mutex_);
  Guards guards_ AHEAD_GUARDED_BY(mutex_);  // of the latest call
  bool is_ending_unseen_calls_ AHEAD_GUARDED_BY(mutex_) = false;

  KeptLock kept_ AHEAD_GUARDED_BY(mutex_);
  std::map<LockOwner, HandleId> lock_owners_ AHEAD_GUARDED_BY(mutex_);
  std::vector<wire::Lock> ranges_ AHEAD_GUARDED_BY(mutex_);  // that they hold
  // The locks still held when the content had that version.
  Version locked_at_ AHEAD_GUARDED_BY(mutex_) = 0;
  // Whose LockTurn it is.
  std::optional<std::pair<LockOwner, HandleId>> asking_ AHEAD_GUARDED_BY(mutex_);
  int announced_releases_ AHEAD_GUARDED_BY(mutex_) = 0;
  std::map<HandleId, Clock::time_point> expected_releases_ AHEAD_GUARDED_BY(mutex_);
  std::map<uint64_t, pid_t> lock_processes_ AHEAD_GUARDED_BY(mutex_);
  // Their locks are lost. It lasts until they have all let go.
  bool fenced_ AHEAD_GUARDED_BY(mutex_) = false;
};

}  // namespace ahead::client::mount

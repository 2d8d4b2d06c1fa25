// What all descriptors of one inode share: its unsaved writes and its locks. Both go in one stream,
// so that the server refuses the writes of a holder that has lost its locks.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <set>

#include "base/clock.h"
#include "client/fuse/caller/system_call.h"
#include "client/fuse/inode/kept_lock.h"
#include "client/fuse/inode/kernel_file.h"
#include "client/fuse/inode/pending_call.h"
#include "client/fuse/lookup/dentry_tracker.h"
#include "client/fuse/share/share.h"
#include "client/fuse/writeback/sync_barriers.h"
#include "client/fuse/writeback/write_budget.h"
#include "client/fuse/writeback/write_spool.h"

namespace ahead::client::mount {

// One open file description.
enum class HandleId : uint64_t {};

// Where a write has been spooled.
struct SpoolReceipt {
  // Before the write returns. False if it must then be saved first.
  bool note_answer() const {
    const auto kept = file.lock();
    return !kept || kept->add({.kind = SpoolRecord::Kind::answer, .number = number});
  }

  std::weak_ptr<SpoolFile> file;
  uint64_t number = 0;
  bool has_failed = false;  // so the write must be saved before it returns
};

struct Write {
  // The kernel has put it in its pages at `offset`, so it must land just there.
  bool is_cached_append() const { return append && paged; }

  uint64_t offset = 0;
  bool append = false;
  // Its caller cannot be seen, and it is at the end of the file as the kernel knows it. RWF_APPEND
  // looks just so. It is refused rather than overwrite what somebody else has added meanwhile.
  bool may_be_append = false;
  bool paged = false;  // the kernel may have split it at the end of a page
  std::string data;
  pid_t thread = 0;  // whose call this is, or a part of; 0 for the pages of a mapping
  Lineage lineage;   // of its writer, if it is made under a lock
  Time time = 0;
  uint32_t flags = 0;                    // Mutation::kUnfinished and kContinues
  std::shared_ptr<SyncBarrier> barrier;  // which its batch takes over
  HandleId handle{};
  SpoolReceipt* receipt = nullptr;  // to fill in, if it may return before it is saved
  bool is_abandoned = false;        // see OpenInode::abandon
  bool is_spooled = false;          // and so has returned; until it has been set aside
  Version has_seen = 0;             // pages: they were found to lack nothing of this version
  uint64_t number = 0;              // see SeenPages::last_write; of the last, if several are joined
  bool is_refused = false;          // pages: see OpenInode::refuse_pages
};

struct LockOwner {
  uint64_t id = 0;
  bool flock = false;

  auto operator<=>(const LockOwner&) const = default;
};

// The processes behind a lock that is being released, and behind the file's other locks.
struct Releaser {
  // Whether that writer is nearer kin to another holder, who is then the one to hear of its losses.
  bool leaves_to_others(const Lineage& writer) const;

  std::set<pid_t> own, others;
};

// Of a batch of writes, which has at most one guess.
inline bool has_refuted_guess(const Verdict& verdict) {
  return !verdict.conflicts.empty() && verdict.conflicts.front().step == 0 &&
         verdict.conflicts.front().error == 0;
}

// The request that releases all of an owner's locks.
Mutation whole_unlock(Ino file, LockOwner owner);

class OpenInode : public std::enable_shared_from_this<OpenInode> {
 public:
  OpenInode(Share& share, WriteBudget& budget, WriteSpool& spool, std::shared_ptr<KernelFile> file);
  ~OpenInode();

  Ino ino() const { return ino_; }
  bool has_stream(StreamId id) {
    const Lock lock(mutex_);
    return stream_ && stream_->id == id;
  }

  // The cached inode, with the unsaved writes.
  Result<Inode> attributes();
  // The same without waiting for appends, so its size may count some twice.
  std::optional<Inode> rough_attributes();
  // For possible_sizes: the kernel is being given this size, or has been seen to have it.
  void note_size_given(uint64_t size);
  void note_size_taken(uint64_t size);
  uint64_t writes_taken();
  Result<size_t> read(uint64_t offset, std::span<char> buffer);
  // Sees to it that the cache is not left stale for long, and that a lost lock is noticed.
  Status keep_fresh();
  // An open has just confirmed the cache, which says nothing about a lock.
  void note_open();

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
  bool has_unsaved();
  // Returns how many batches have then been sent.
  uint64_t send_now();
  // Waits until every earlier write has been saved or has failed.
  void drain();
  // The same for so many batches, and for at most that long. False if they are not yet judged.
  bool drain(uint64_t batches, std::chrono::nanoseconds at_most);
  // Whether any unsaved write counts on that stream's locks.
  bool has_unsaved_under(StreamId guard);
  std::set<pid_t> unsaved_writers();
  // How often writes have been lost. A descriptor that only writes cannot have built on those of a
  // fenced holder of some other file's lock, so for it they count only if they were its own.
  uint64_t losses(bool only_writes = false);
  Status report_loss_since(uint64_t losses, HandleId handle, bool only_writes = false);
  bool has_lost_writes_of(HandleId handle);
  // Its writer was killed, and its writes have made way for somebody's later change.
  bool was_superseded(HandleId handle);
  // Counts a loss, unless one has been counted since losses() gave `earlier_losses`.
  void note_lost_pages(HandleId handle, uint64_t earlier_losses, int error);
  // Once for each loss of writes that were made under that stream's locks. Nothing if there is
  // none, and success if all are for other holders to hear of.
  std::optional<Status> report_loss_under(StreamId locks,
                                          const std::function<Releaser()>& releaser);
  // An fsync of that handle has failed, so its program knows, and needs no copy of what was lost.
  void note_told_of_loss(HandleId handle);
  // The name that it was last opened by, or given on this mount. It may have lost that since.
  void note_place(Place place);
  Place place() { return Lock(mutex_), place_; }
  // False only if it is known not to be that inode, nor to have a name anywhere below it.
  bool may_be_within(Ino moved);
  // Whoever made the handle's writes in so many batches is leaving without them, in an outage. A
  // colleague may then save the file afresh. So each batch of writes expires, unless nobody else
  // has changed the file. One that has expired is sent again, but without what has been abandoned,
  // which is set aside. False while some of them may still land whatever has happened to the file.
  bool abandon(HandleId handle, uint64_t batches);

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
  using Lock = std::unique_lock<std::mutex>;

  // One batch.
  struct Parcel {
    std::vector<Write> writes;
    std::optional<Mutation> times;  // in place of writes: see add_to_unsaved()
    bool are_times_abandoned = false;
    size_t bytes = 0;
    std::set<StreamId> guards;
    std::set<HandleId> handles;
    std::set<pid_t> writers;
    std::set<Lineage> lineages;
    std::vector<std::shared_ptr<void>> jobs_held_up;  // see HeldLocks
    std::optional<std::shared_ptr<void>> note;        // see Client::note_unsaved_writes
    std::set<std::shared_ptr<SyncBarrier>> barriers;
    std::shared_ptr<SpoolFile> spooled;
    Clock::time_point expired_by;
    bool is_awaited = false;  // it is one write, whose caller waits for the verdict
    bool has_looked_for_holes = false;
    int looks_at_pages = 0;
  };

  void for_each_unsaved(const std::function<void(const Write&)>& visit) const;
  size_t unsaved_bytes() const;
  std::optional<Inode> rough_attributes(const Lock&) const;
  void drain_appends(Lock& lock);
  void drain(Lock& lock);
  Status need_stream(Lock& lock);
  bool continues_call(const Write& write, const std::optional<WriteCall>& call) const;
  void place_in_its_call(Write& write, const std::optional<WriteCall>& call);
  void cut_call_short();
  bool may_lack_room(const Write& write);
  bool drain_if_short_of_room(const Write& write);
  void await_own_write(PendingCall& request, HandleId through);
  void send_unsent();
  void send(Parcel& parcel, bool pipelined);
  void send_again();
  std::optional<Guess> guess_for(const Parcel& parcel, const Inode& before);
  // False if the first of sent_ is lost by that verdict. Otherwise it starts one of the next two.
  bool begin_look(const Verdict& refusal);
  void look_for_holes();
  void look_under_pages();
  void end_look(Lock& lock);
  void refuse_pages(const Parcel& parcel, Write& pages);
  void await_the_rest();
  void on_verdict(const Result<Verdict>& verdict, uint64_t attempt);
  void note_saved(const Parcel& parcel, const Verdict& verdict);
  void refresh_signed_handles(Lock& lock);
  void spool(Write& write, const Guards& guards);
  // Those of these batches' returned writes that `is_lost`, before their spool files go.
  void set_aside(const std::vector<Parcel*>& parcels, std::string_view why,
                 bool (*is_lost)(const Write&) = nullptr);
  std::vector<Parcel*> unsaved_parcels();
  // `failed` has just left sent_.
  void lose_stream(Parcel* failed = nullptr);
  void note_loss(const Parcel& parcel);
  void drain_if_guarded_otherwise(Lock& lock, const Guards& guards);
  Result<Verdict> exchange(StepWriter steps, Guards guards = {},
                           const std::function<void()>& if_passed = {}, Expires expires = {},
                           bool follows_writes = false);
  Status unlock(Mutation request);
  std::vector<wire::Lock> ranges_after(const Mutation& request) const;
  // Asks the servers whether the locks still hold, and brings the cached inode up to date.
  Status confirm_locks();
  // Whether that version may be the work of whoever got the locks after this client lost them.
  bool may_be_next_holders(Version content, const Lock&) const;
  bool is_leased();
  // These three need locking_. The first gives the kept lock back unless it returns true.
  bool keep_lock_for(const Mutation& request, bool is_guarded);
  bool renew_kept_lock(const Mutation& request);
  void give_back_kept_lock();
  void give_back_unless_renewed(Time term_end);
  Announcement announce_release_if(const std::function<bool(LockOwner, HandleId)>& is_released);

  Share& share_;
  WriteBudget& budget_;
  WriteSpool& spool_;
  const Ino ino_;

  std::mutex locking_;  // see LockTurn; before turn_
  std::mutex turn_;  // held to add to the stream, and across a batch that may fail; before mutex_
  std::mutex mutex_;
  std::condition_variable changed_;
  Clock::time_point fresh_at_ = Clock::now();
  std::optional<Stream> stream_;
  std::deque<Parcel> sent_;
  Parcel unsent_;
  // The kernel passes on one write() as several requests, and holds the inode's lock meanwhile.
  // This is the call that the latest request left unfinished.
  struct {
    pid_t thread = 0;
    std::optional<WriteCall> seen;
    uint64_t offset = 0;  // of its next request
    uint64_t left = 0;
    bool is_unseen = false;  // so that `left` is only the most that it could be
  } call_;
  bool is_ending_unseen_calls_ = false;
  bool is_looking_ = false;  // see begin_look(); sent_ will then be sent again
  uint64_t writes_ = 0;
  uint64_t spooled_writes_ = 0;
  Time last_spooled_time_ = 0;
  std::string signed_handles_;  // encoded, for the spool
  uint64_t parcels_sent_ = 0;
  uint64_t attempt_ = 0;             // rises when sent_ is sent again
  std::chrono::nanoseconds life_{};  // of a batch of writes
  Inode before_sent_;                // from the cache, as the first of sent_ left
  Version next_version_ = 0;         // of the content after sent_, if nobody else changes it
  std::set<HandleId> robbed_;        // whose abandoned writes have been dropped
  std::set<HandleId> losers_;        // whose writes were in a lost batch
  std::multimap<HandleId, std::string> copies_;       // set aside, with only that handle's writes
  std::map<StreamId, std::set<Lineage>> lost_under_;  // see report_loss_under
  Guards guards_;                                     // of the latest call
  uint64_t losses_ = 0;
  uint64_t fenced_losses_ = 0;  // those of them that came of another file's lock
  int loss_error_ = EIO;
  std::optional<std::shared_ptr<void>> loss_note_;  // see Client::note_lossy_file
  Place place_;
  int refusal_ = 0;  // that the awaited parcel has met, and only its writer need hear of
  KeptLock kept_;
  std::map<LockOwner, HandleId> lock_owners_;
  std::vector<wire::Lock> ranges_;  // that they hold
  Version locked_at_ = 0;           // the locks still held when the content had that version
  std::optional<std::pair<LockOwner, HandleId>> asking_;  // whose LockTurn it is
  int announced_releases_ = 0;
  std::map<HandleId, Clock::time_point> expected_releases_;
  std::map<uint64_t, pid_t> lock_processes_;
  bool fenced_ = false;  // their locks are lost; lasts until they have all let go
};

}  // namespace ahead::client::mount

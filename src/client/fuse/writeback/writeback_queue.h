// One file's writes, from when the mount takes them until their verdict.
//
// Writes gather in one unsent batch. As in Nagle's algorithm, that leaves at once unless an earlier
// one is on its way. Batches follow each other in one stream, so the servers skip all that follow a
// refused one. The first batch's verdict then has one of four outcomes:
//
//   passed     it leaves the queue
//   expired    all are sent again with twice the life, but for abandoned writes
//   clashed    its writes may land on a colleague's. The owner compares the bytes, which is a
//   *look*,
//              and all are then sent again, or the pages that clash are set aside
//   otherwise  it is lost: see WriteLosses
//
// It has no thread, lock or socket, and waits for nothing, so tests run it against a fake server.
#pragma once

#include <deque>

#include "client/fuse/pages/kernel_pages.h"
#include "client/fuse/share/share.h"
#include "client/fuse/writeback/write_budget.h"
#include "client/fuse/writeback/write_losses.h"

namespace ahead::client::mount {

// Not safe for several threads.
class WritebackQueue {
 public:
  enum class Look : uint8_t { for_holes, under_pages };

  // Its surroundings. None of these may wait, or call the queue before it returns.
  class Driver {
   public:
    virtual std::optional<Inode> cached_inode() const = 0;
    virtual Time now() const = 0;
    virtual std::chrono::nanoseconds first_life() const = 0;
    virtual Deadline deadline(std::chrono::nanoseconds life) const = 0;
    // The verdict is for on_verdict(), with that `attempt`.
    virtual void submit(Batch batch, uint64_t attempt) = 0;
    // False if it cannot. Otherwise end_look() must follow.
    virtual bool start_look(Look look) = 0;
    virtual void note_saved(const Inode& file, const Verdict& verdict) = 0;
    // It has failed, and so has every lock that was taken in it.
    virtual void close_stream(StreamId stream) = 0;
    virtual bool holds_locks() const = 0;  // on this file, and so in the same stream
    // See Client and HeldLocks.
    virtual std::shared_ptr<void> note_unsaved_writes() = 0;
    virtual std::shared_ptr<void> hold_up_jobs(Guards& guards) = 0;
    virtual std::shared_ptr<void> note_lossy_file() = 0;

   protected:
    ~Driver() = default;
  };

  WritebackQueue(Ino file, Driver& driver, KernelPages& pages, WriteBudget& budget,
                 WriteSpool& spool)
      : ino_(file), driver_(driver), pages_(pages), budget_(budget), spool_(spool) {}

  // The stream. That of a lost one's batches must be judged before another's can follow them.
  const std::optional<Stream>& stream() const { return stream_; }
  bool may_begin_stream() const { return !stream_ && sent_.empty(); }
  void begin_stream(Stream stream);
  // For a batch of the owner's, such as a lock, which follows those that have been sent.
  Batch next_batch(StepWriter steps, Guards guards);
  // After an error, as opposed to a verdict. The unsent writes are lost at once.
  void lose_stream() { lose_stream(nullptr); }
  // Loses the unsent writes, as the file's last handle goes.
  void end();

  // Writes.
  struct Added {
    bool is_news = false;    // to jobs: see Client::let_jobs_know
    bool is_a_part = false;  // of a write() that takes several requests
  };
  // Needs a stream. `call` is as for UnfinishedCall. A write that `is_awaited` is sent at once, and
  // its caller waits for the verdict and then calls take_refusal().
  Added add(Write write, const std::optional<WriteCall>& call, const Guards& guards,
            bool is_awaited);
  // A change of only the file's times. False, and nothing is done, unless it can follow a batch.
  bool add_times(const Mutation& change, HandleId handle, std::shared_ptr<SyncBarrier> barrier);
  // Whether add() would begin a spool file, for which it needs these: see
  // SpoolRecord::Kind::handles.
  bool needs_signed_handles() const { return !unsent_.spooled; }
  void set_signed_handles(std::string encoded) { signed_handles_ = std::move(encoded); }
  const UnfinishedCall& unfinished_call() const { return call_; }
  // The server keeps the file for us until the call's last part, which will now never come.
  // `is_refused` says that a part has just been, so the empty write that ends it may be too.
  void cut_call_short(bool is_refused = false);
  // The errno with which an awaited write was refused, or 0. Only its writer need hear of that.
  int take_refusal() { return std::exchange(refusal_, 0); }
  // Returns how many batches have then been sent.
  uint64_t send_unsent();
  void on_verdict(const Result<Verdict>& verdict, uint64_t attempt);
  // Whoever made the handle's writes in so many batches is leaving without them, in an outage. A
  // colleague may then save the file afresh. So each batch of writes expires, unless nobody else
  // has changed the file. One that has expired is sent again, but without what has been abandoned,
  // which is set aside. False while some of them may still land whatever has happened to the file.
  bool abandon(HandleId handle, uint64_t batches);

  // What is unsaved.
  bool is_empty() const { return sent_.empty() && unsent_.writes.empty(); }
  bool awaits_verdict() const { return !sent_.empty(); }
  bool has_judged(uint64_t batches) const { return batches_sent_ - sent_.size() >= batches; }
  bool ends_with_times() const { return !sent_.empty() && sent_.back().times; }
  uint64_t writes_taken() const { return writes_taken_; }
  size_t unsaved_bytes() const;
  void for_each_unsaved(const std::function<void(const Write&)>& visit) const;
  bool has_unsaved_under(StreamId guard) const;
  std::set<pid_t> unsaved_writers() const;
  WriteLosses& losses() { return losses_; }

  // For a look. The writes stay where they are until it ends, and no batch leaves meanwhile.
  bool is_looking() const { return is_looking_; }
  // Those that may be appends, though they lie within that size.
  std::vector<Write*> possible_appends_within(uint64_t size);
  void note_hole_under(Write& write);
  // The pages to compare. Empty, and they are all refused, if they have been looked at too often.
  std::vector<Write*> pages_to_compare();
  // Sets them aside. The batch's other writes may have returned, so they are sent again without.
  void refuse_pages(Write& pages);
  void end_look();

 private:
  // The writes of one batch.
  struct Parcel {
    std::vector<Write> writes;
    std::optional<Mutation> times;  // in place of writes: see add_times()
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

  void spool(Write& write, const Guards& guards);
  void gather(Write write, Guards guards);
  void send(Parcel& parcel, bool pipelined);
  void send_again();
  std::optional<Guess> guess_for(const Parcel& parcel);
  // False if the first of sent_ is lost by that verdict.
  bool begin_look(const Verdict& refusal);
  void note_saved(const Parcel& parcel, const Verdict& verdict);
  // These two are for a parcel that has just left sent_.
  void note_failed(Parcel& parcel, const Result<Verdict>& verdict);
  void lose_stream(Parcel* failed);
  void note_loss(const Parcel& parcel);
  // Those of these batches' returned writes that `is_lost`, before their spool files go.
  void set_aside(const std::vector<Parcel*>& parcels, std::string_view why,
                 bool (*is_lost)(const Write&) = nullptr);
  std::vector<Parcel*> unsaved_parcels();

  const Ino ino_;
  Driver& driver_;
  KernelPages& pages_;
  WriteBudget& budget_;
  WriteSpool& spool_;

  std::optional<Stream> stream_;
  std::deque<Parcel> sent_;
  Parcel unsent_;
  UnfinishedCall call_;
  bool is_looking_ = false;
  uint64_t writes_taken_ = 0, batches_sent_ = 0;
  uint64_t attempt_ = 0;             // rises when the verdicts on sent_ cease to count
  std::chrono::nanoseconds life_{};  // of a batch
  Inode before_sent_;                // from the cache, as the first of sent_ left
  Version next_version_ = 0;         // of the content after sent_, if nobody else changes it
  int refusal_ = 0;

  uint64_t spooled_writes_ = 0;
  Time last_spooled_time_ = 0;
  std::string signed_handles_;

  WriteLosses losses_;
  std::optional<std::shared_ptr<void>> loss_note_;  // see Client::note_lossy_file
};

}  // namespace ahead::client::mount

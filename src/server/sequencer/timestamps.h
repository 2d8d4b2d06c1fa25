// Decides the time that each mutation leaves on the files that it changes.
//
// A client chooses a mutation's time when the program makes the call, so that `stat` needs no round
// trip. The mutation may be saved seconds later, behind a large upload. If a colleague's `make`
// has built an object from the old source meanwhile, the edit would look older than that object,
// and would never be compiled.
//
// So the client's time is a guess, checked as in timestamp ordering (Reed, 1978). A mutation is
// *late* if another stream has read something that it changes, after the mutation's time. A late
// mutation is not refused but *restamped* with the present time. That adds one more to the version
// of each inode that it touches, so a program that has seen the first time has made a wrong guess
// about those attributes, and is rolled back as for any other.
//
// The times of reads are kept in memory, so a new sequencer must assume that everything was read up
// to the moment at which it took office. That would roll back every job that had a write on its
// way. But most such writes are to files that nobody else has looked at, and the log does record
// that: an inode is *private* to the job that changed it, until another stream's read clears the
// mark. That read is not answered before the cleared mark is saved.
//
// A job that has outlasted its daemon counts as one stream here: see submitter.h.
//
// Invariants:
//  - No mutation has a time earlier than another stream's read of the state before it.
//  - Whatever follows from a restamped mutation, and was stamped before that was saved, is
//    restamped too: an object stays newer than its source. A job's unrelated processes keep their
//    times, or they would be rolled back for nothing.
//  - A file's time of modification never moves by itself once another stream has read it.
//  - No mutation has a time that is more than a moment in the future, by the present clock or by
//    one that has lately been set back.
//
// Everything here runs on the sequencer's thread. See journal/times.md for the alternatives.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>

#include "base/clock.h"
#include "base/setback.h"
#include "fs/rules.h"
#include "server/sequencer/read_leases.h"
#include "server/sequencer/read_times.h"
#include "server/sequencer/sessions.h"
#include "server/sequencer/stamps/stamped_reads.h"
#include "wire/protocol/batch.h"
#include "wire/protocol/steps.h"

namespace ahead::server {

// The job that has made a read, as in ReportReads. Both are 0 for any other program.
struct Reporter {
  StreamId reader() const { return first_stream != StreamId{} ? first_stream : stream; }

  StreamId stream{}, first_stream{};
};

class Timestamps {
 public:
  // With `inherits`, an earlier sequencer may have answered reads.
  Timestamps(StateCache& state, const Sessions& sessions, const ReadLeases& leases,
             StampedReads& stamped, bool inherits)
      : state_(state),
        sessions_(sessions),
        leases_(leases),
        stamped_(stamped),
        inherits_(inherits) {}

  // Its predecessor's read leases may be in use until then.
  void distrust_until(Clock::time_point end);
  void expect_crowd() { reads_->expect_crowd(), names_read_->expect_crowd(); }  // after set_clock()
  // Until the first call, every mutation keeps its time, as restoring a backup needs.
  void set_clock(Clock::time_point steady, Time time_of_day);
  ReadTimes& reads() { return *reads_; }
  ReadTimes& names_read() { return *names_read_; }
  // Goes by a clock that is this far ahead, until the opposite call. It is no step of its own.
  void shift_clock(Time by) { now_ += by; }
  // A read that was answered without a guess, at `time_of_day`. An empty name stands for the inode.
  // The caller keeps the state cache's changes.
  void note_reported_read(const InodeRow& row, std::string_view name, Time time_of_day,
                          Reporter reporter);
  // When, by the steady clock, anybody but the `writer` may last have read the fact in this
  // term. It errs only towards later times. A read lease counts once it has ended, as it must
  // before its facts can change, and not against its own session, which tells of its own reads.
  // `with_passes` is as in ReadLeases::last_use().
  Time last_read(Ino ino, std::string_view name, const Submitter& writer,
                 bool with_passes = true) const;
  // Whether the inode is marked as a job's own, and that job may still change it.
  bool is_private(const InodeRow& row) const {
    return row.private_to != StreamId{} && sessions_.is_live(row.private_to);
  }
  // A stream's floor goes with it from volume to volume.
  std::optional<TimeFloor> floor_of(uint32_t uid, StreamId stream) const;
  void adopt_floor(uint32_t uid, StreamId stream, const TimeFloor& floor);
  void forget_floor(uint32_t uid, StreamId stream);
  // Drops what can no longer matter. It is called often, and seldom does any work.
  void expire();

 private:
  friend class BatchStamper;

  // A stream's restamped mutations, until its own times have caught up with theirs.
  struct Floor {
    bool comes_before(const Mutation& mutation) const;
    size_t bytes() const { return 2 * (sizeof(Floor) + sizeof(uint32_t) * authors.size()); }

    Time first_proposed = 0;
    Time last_given = 0;
    absl::flat_hash_set<uint32_t> authors;
  };
  struct UserFloors {
    absl::flat_hash_map<StreamId, Floor> of_streams;
    size_t bytes = 0;
    Time common = 0;  // the last time given by any floor for which there was no room
  };

  std::optional<Floor> find_floor(uint32_t uid, StreamId stream) const;
  void set_floor(uint32_t uid, StreamId stream, Floor floor);

  // Reads are kept by the steady clock, so that setting the time of day back cannot put them all
  // into the future.
  Time to_steady(Time time_of_day) const { return steady_ - (now_ - time_of_day); }

  StateCache& state_;
  const Sessions& sessions_;
  const ReadLeases& leases_;
  StampedReads& stamped_;
  const bool inherits_;
  // Names have a table of their own, since a search path can try millions that are absent. Each is
  // also noted in `reads_`, as a read of some name in its folder.
  std::optional<ReadTimes> reads_, names_read_;
  Time now_ = 0;
  Time steady_ = 0;
  Time took_office_ = 0;  // by the steady clock
  Setback setback_;
  Time next_expiry_ = 0;
  absl::flat_hash_map<uint32_t, UserFloors> floors_;  // by uid
};

// Follows one batch through its steps.
class BatchStamper {
 public:
  // A late mutation gets the `foretold` time instead of the present one, unless that is late too.
  BatchStamper(Timestamps& timestamps, const Submitter& submitter, std::optional<Time> foretold);
  BatchStamper(const BatchStamper&) = delete;
  ~BatchStamper();

  StreamId reader() const { return submitter_.reader; }
  // Whether the inode is private to the batch's stream.
  bool is_own(const InodeRow& row) const;
  // The guess has held. `row` is its subject, or for a name its folder.
  void note_read(const Guess& guess, const InodeRow& row);
  // A stamp has passed guesses of names in the folder. StampedReads has each of those.
  void note_search(const InodeRow& folder);
  // Before each mutation. `rest` has the steps that follow it.
  void look_ahead(const Mutation& mutation, const StepWalk& rest);
  // Returns the mutation with the time that it is to have.
  Mutation stamp(const Mutation& mutation, const Plan& plan);
  // As edit() in fs/rules.h, for the mutation that was stamped last.
  void edit(InodeRow& row, const Touch& touch, const Mutation& stamped);
  // Every step has held. Clears the marks of other jobs' private inodes that the batch has read,
  // and returns whether there were any. The caller keeps the state cache's changes.
  bool publish_reads();
  // The batch has passed.
  void commit();

 private:
  // Whether another stream may have read the fact since then. A time that fits the present clock is
  // taken to be by that clock.
  bool was_read_since(Time time, Ino ino, std::string_view name = {},
                      bool with_passes = true) const;
  bool is_anothers(const InodeRow& row) const;
  bool was_read_by_predecessor_since(Time time, Ino ino) const;
  bool stays_private(const InodeRow& row, const Touch& touch, const Mutation& mutation) const;
  bool is_ahead(Time time) const;
  bool publishes_late(const Mutation& mutation) const;
  bool is_late(const Mutation& mutation, const Plan& plan) const;
  void begin_carrying(const Mutation& first, StepWalk rest);
  // Returns the carrier's own time, which becomes its file's change time.
  Time carry(const Mutation& carrier);

  // A row of mutations with Mutation::kCarriesTime, which follows a rename, link or symlink.
  struct Carried {
    bool may_move = false;
    std::optional<Time> moves_to;  // the file of the one that was stamped last
    std::optional<Time> last;      // the time of the file before, once any has moved
  };

  Timestamps& all_;
  const Submitter& submitter_;
  const uint32_t uid_;
  const StreamId stream_;
  const std::optional<Time> foretold_;
  Time setback_;  // how far ahead this client's times may rightly be
  std::vector<Ino> moved_;
  Ino searched_{};
  Ino newest_{};  // the last inode that the batch has made as its job's own
  absl::flat_hash_set<Ino> private_reads_;
  std::optional<Timestamps::Floor> floor_;
  absl::flat_hash_set<Ino> published_late_;
  bool looked_ahead_ = false;
  Time proposed_ = 0;  // by the client, for the last mutation
  bool has_carriers_ = false;
  std::optional<bool> is_named_late_;  // the batch's last change of a name, if it has one
  std::optional<Carried> carried_;
};

}  // namespace ahead::server

// Decides whether a batch may be taken to have happened at its date, which is when the job made it,
// rather than now. A job needs that if it has looked at its local disk since, as nearly every
// program does: run/state/looks.h explains why, and what the job does when the answer is no.
//
// A step may be backdated if nobody could tell. It is *late* otherwise:
//  - a mutation, if another stream has read or changed what it changes since the date;
//  - a guess, if it has not been true all the time since. Versions only rise, so that concerns just
//    names, such as that of a lock folder which has come and gone, and the right to search for
//    them.
//
// Batch::alive_at asks for less: only that a mutation lands on top of no change made since then.
//
// Most reads are known to Timestamps already. This keeps a second table of the same kind, for what
// cannot mislead `make` but could tell of a step's true time: uses of a mode, writes that read
// nothing, locks, and a `stat` of a folder. Both tables err only towards later times, which costs a
// round trip.
//
// Everything here runs on the sequencer's thread.
#pragma once

#include "server/sequencer/timestamps.h"

namespace ahead::server {

class Backdating {
 public:
  Backdating(const Timestamps& timestamps, VolumeId volume, uint64_t epoch)
      : timestamps_(timestamps), now_{.epoch = epoch, .volume = volume} {}

  // Until the first call nothing is noted, and no batch is backdated.
  void set_clock(Clock::time_point now);
  // Reads may be made until then that this sequencer never hears of, under its predecessor's
  // leases.
  void distrust_until(Clock::time_point end);
  void expect_crowd() { uses_->expect_crowd(); }  // after set_clock()
  ReadTimes& uses() { return *uses_; }            // likewise
  std::optional<Date> now() const { return uses_ ? std::optional(now_) : std::nullopt; }
  // Outside any batch, somebody has tested the file's locks, or has lost one.
  void note_lock(Ino ino);
  // Somebody is given the folder's attributes, with no guess.
  void note_stat_of_folder(Ino folder, StreamId reader);
  // Somebody reads the inode and all below it, with no guess: an export, a clone or a snapshot.
  void note_tree(Ino top);
  // The batch's job counts on its guesses until their hold is over, so they count as used till
  // then.
  void note_hold(StreamId holder, std::span<const Guess> guesses, Time length);
  // What StampedReads is to note in uses(), for the fact of an inode or a name.
  static ReadTimes::Fact of_access(ReadTimes::Fact fact);
  static ReadTimes::Fact of_hold(ReadTimes::Fact fact);

 private:
  friend class DateCheck;

  enum class Use : uint8_t {
    access,    // of an inode: its mode or owner has been relied on
    change,    // of a file
    held,      // of an inode or a name: a job has counted on its staying as it was
    lock,      // of a file
    new_mode,  // of a folder, which may have been closed before
    status,    // `stat` has shown a folder's times and links, or any inode's are held
    tree,      // see note_tree()
    name,      // a mutation has asked about it, or with no name about its folder's being empty
    restored,  // it has got a value that it may have had before; with no name, some name there has
    space,     // of the volume: a job has guessed the free space
    refilled,  // of the volume: a change has altered what some quota shows of that
    // The rest are for Batch::alive_at, and have the time of their batch's first arrival.
    arrived,   // of a file: any change
    block,     // of a file: a write at an offset has changed it
    reshaped,  // of a file: any other change
  };

  void note(Use use, Ino ino, std::string_view name, StreamId by);
  Time last(Use use, Ino ino, std::string_view name, StreamId except) const;

  const Timestamps& timestamps_;
  Date now_;
  Time known_since_ = 0;
  Time last_tree_ = 0;
  std::optional<ReadTimes> uses_;
};

// Follows one batch through its steps. Those of a batch with no date are only noted.
class DateCheck {
 public:
  // The last two stand in for dates that are by another volume's clock.
  DateCheck(Backdating& backdating, const Submitter& submitter, const Batch& batch,
            std::optional<Time> converted = {}, std::optional<Time> converted_alive_at = {});
  DateCheck(const DateCheck&) = delete;
  ~DateCheck();

  // For a guess that has held.
  void check(uint32_t step, const Guess& guess);
  // For names in the folder that a stamp has passed. If it is true, each must be checked as well.
  bool note_search(Ino folder);
  // Timestamps does not count that as a read.
  void note_stat_of_folder(Ino folder);
  // For every mutation, since a refusal tells its maker something too.
  void note_attempt(const Mutation& mutation);
  void note_emptiness_asked(Ino folder);
  // For one that is going to be made, and for any lock.
  void check(uint32_t step, const Mutation& mutation, const Plan& plan, StateCache& state);
  // That mutation, which has been made, has changed what statfs shows.
  void check_new_space(uint32_t step);

  // The batch has passed. One that is set aside has changed nothing yet, and must not make late the
  // very batches that it is waiting for.
  void commit(Time first_arrival);

  const std::vector<Ino>& changed_files() const { return changed_files_; }  // with repeats
  bool continues_write() const { return continues_write_; }
  // The late steps, in order. See Conflict::kLate and the errors beside it.
  std::vector<Conflict>& conflicts() { return late_.empty() ? overtaken_ : late_; }

 private:
  using Use = Backdating::Use;

  Time last_touch(const Mutation& mutation, const Plan& plan) const;
  bool is_overtaken(uint32_t step, const Mutation& mutation, const Plan& plan,
                    StateCache& state) const;
  Time last_change_under(const Mutation& mutation, Ino file) const;
  Time last_read_of_a_tree_above(const Plan& plan, StateCache& state);
  Time last_touch_of_name(Ino folder, std::string_view name) const;
  void note(Use use, Ino ino, std::string_view name = {}) {
    all_.note(use, ino, name, submitter_.reader);
  }
  Time last(Use use, Ino ino, std::string_view name = {}) const {
    return all_.last(use, ino, name, submitter_.reader);
  }
  void note_if_made(Use use, Ino ino, std::string_view name = {});
  void note_change(const Mutation& mutation, Ino file);
  void judge(uint32_t step, Time last_touch);

  Backdating& all_;
  const Submitter& submitter_;
  std::optional<Date> alive_at_;
  const std::span<const KnownVersion> known_versions_;
  const bool waits_for_turn_;
  Time date_ = 0;
  uint32_t dated_steps_ = 0;
  Ino searched_{};  // by the last guess of a name
  bool searched_has_restored_names_ = false;
  Time searched_has_its_mode_since_ = 0;
  absl::flat_hash_set<Ino> climbed_;  // one late step is enough for each
  std::vector<ReadTimes::Fact> changes_, arrivals_;
  std::vector<Ino> changed_files_;
  // The file that the batch has made last. No other stream can have read or changed it.
  Ino newest_{};
  bool continues_write_ = false;
  std::vector<Conflict> late_, overtaken_;
};

}  // namespace ahead::server

// The job's batches, from their boundary to their confirmation. They are pipelined, each passes
// whole or not at all, and after a failure whatever survives the rollback is sent again.
//
//   unsent -> sent -> passed -> (its outside effects are made) -> confirmed
//                  -> failed -> (rollback) -> unsent
//                  -> failed for being late -> (its looks are repeated) -> unsent
//
// A batch with a barrier is not sent until the effects that it follows from have been made. Such
// turns follow one another, so whatever can be done for one is done while the one before is on its
// way: see Draft. Only the oldest batch ever leads to a rollback, so none runs while an effect is
// being made. One for a failed effect first waits for the verdicts on all that has been sent, since
// it must know which changes the server has committed.
#pragma once

#include <deque>
#include <random>

#include "run/supervisor/account.h"
#include "run/supervisor/batches/blame.h"
#include "run/supervisor/batches/contention.h"
#include "run/supervisor/batches/dates.h"
#include "run/supervisor/batches/rechecks.h"
#include "run/supervisor/batches/redo.h"
#include "run/supervisor/batches/warnings.h"
#include "run/supervisor/dying_processes.h"
#include "run/supervisor/output/releaser.h"
#include "run/supervisor/record_rules.h"
#include "run/supervisor/undo/checkpoints.h"
#include "wire/local/cache_view.h"
#include "wire/protocol/batch.h"

namespace ahead::run {

class Pipeline {
 public:
  struct Parts {
    StreamId stream;
    double chaos;
    CacheView cache;
    Checkpoints& checkpoints;
    DyingProcesses& dying;
    Releaser& releaser;
    NameWatch& names;
    Account& account;
    Redo redo;
    std::function<void(ToDaemon)> send;
    // Takes in the descriptors that processes have sent for their held output.
    std::function<void()> receive_sinks;
    Time round_trip = 0;  // as the job starts
  };

  // `first_boundary` opens the journal.
  Pipeline(Parts parts, Record& first_boundary)
      : parts_(std::move(parts)), last_boundary_(&first_boundary) {}

  // Takes on the batches up to this boundary, which is the newest.
  void admit(Position boundary);
  void judge(const Verdict& verdict, Time round_trip);
  // Does whatever has become possible: sends, confirms or rolls back.
  void advance();
  void cool(Time now);
  // The job goes by this generation of its user's groups from now on.
  void note_groups(uint64_t generation);

  // Whether all that the server has yet to answer is guesses, which may be forgotten.
  bool may_cancel() const;
  // Rolls back as if these steps had been wrong, with no verdict: see supervisor/interrupts.h.
  void cancel(Blame blame) REQUIRES_JOB_LOCK;
  // Nothing more is sent that needs a volume which is down, so that it can still be cancelled. With
  // no `down_alone`, all are.
  void hold_back(bool is_any_down, std::vector<VolumeId> down_alone = {});
  // Whether a batch has gone unanswered, or has been held back, since then.
  bool is_waiting_since(Time then) const;

  Position last_boundary() const { return last_boundary_->at; }
  uint64_t open_guesses() const;
  Warnings& warnings() { return warnings_; }

 private:
  // What can be worked out of a batch as soon as it is closed. A rollback makes it void.
  struct Draft {
    std::vector<JournalStep> all_steps;
    std::vector<JournalStep> steps;  // without repeats
    std::unordered_set<Ino> dead_temporaries;
    std::optional<std::string> encoded;  // unless that depends on when it is sent
    LookRepeater looks_after_output;
  };

  struct Pending {
    enum class State : uint8_t { unsent, sent, passed, failed };

    BatchRange range;
    Date date;
    uint64_t groups_generation = 0;  // none of its steps went by an earlier one
    Position dated_through = UINT64_MAX;
    std::optional<Date> alive_at;  // for the steps beyond that: see Batch
    State state = State::unsent;
    uint64_t id = 0;  // 0 if it has no steps, or is not on its way
    bool may_be_spoiled = true;
    bool has_changes = false;
    Time last_proposed = 0;  // the latest time of any of those
    uint64_t guesses = 0;
    const BufferedGuess* spoiled = nullptr;
    Time hold_asked_at = 0, held_until = 0;  // see rechecks.h
    uint64_t hold_id = 0;                    // see ask_for_narrow_hold(); 0 once that is answered
    bool rechecks_alone = false;
    bool is_all_out = false;             // see Releaser::Outcome
    bool was_given_back = false;         // by the daemon, since it needs one of `down_alone_`
    std::optional<Blame> wrong_at_home;  // see is_found_wrong()
    std::optional<Draft> draft;
    std::shared_ptr<LookRepeater> checks;  // void likewise
    Verdict verdict;
    Account::Flight flight;
  };

  bool has_backlog() const {
    uint64_t bytes = 0;
    for (const Pending& batch : pending_) bytes += batch.id != 0 ? batch.flight.bytes : 0;
    return bytes >= Dates::kBacklogBytes;
  }
  bool was_long_upload(const Pending& batch, Time now) const {
    return now - batch.flight.sent > Dates::kLongTry && has_backlog();
  }

  void collect(Position boundary);
  Position made() const { return std::max<Position>(job().journal.released, made_early_); }
  bool awaits_effects(const BatchRange& range) const;
  Draft& draft_of(Pending& batch);
  static const std::shared_ptr<LookRepeater>& checks_of(Pending& batch);
  void send_ready();
  void send_marks();
  bool may_overtake_temporaries(Pending& batch, const std::vector<JournalStep>& steps);
  void send(Pending& batch);
  void add_date(const Pending& batch, const std::vector<JournalStep>& steps, Batch& message);
  void ask_for_narrow_hold(Pending& batch);
  void judge_narrow_hold(Pending& batch, const Verdict& verdict);
  bool holds_back(const Pending& batch, const std::vector<JournalStep>& steps);
  void take_back(Pending& batch);
  void probe_link(VolumeId volume);
  const BufferedGuess* choose_to_spoil(const std::vector<JournalStep>& all_steps);
  bool advance_oldest();
  bool attempt_effects(Pending& batch);
  bool send_recheck();
  void judge_recheck(const Verdict& verdict);
  void confirm(Pending& batch);
  void undo_failed_batch(const Pending& batch);
  void redate_late_batch(const Pending& batch);
  void undo_failed_effect(const Releaser::Outcome& outcome);
  bool undo_changes_behind_backlog(const Pending& batch);
  bool is_found_wrong(Pending& batch);
  bool undo_unsent_batch(const Pending& batch);
  void undo_changes_of_the_dead();
  void save_passed_changes() REQUIRES_JOB_LOCK;
  BatchRange close_unconfirmed() REQUIRES_JOB_LOCK;
  // Rolls back, and has every batch that the server has not passed sent again.
  void undo(const BatchRange& unconfirmed, Blame blame, Time start) REQUIRES_JOB_LOCK;
  void unsend();

  Parts parts_;
  Record* last_boundary_;
  std::deque<Pending> pending_;
  size_t sent_ = 0;  // of those
  uint64_t last_id_ = 0;
  uint64_t unanswered_id_ = 0;  // the last one sent, until it is answered
  uint64_t probe_id_ = 0;       // likewise
  bool is_held_back_ = false;
  std::vector<VolumeId> down_alone_;
  Position last_close_ = 0;  // ends the last confirmed batch that has a record_visible_close()
  Position made_early_ = 0;  // ends the last whose effects were all out as it was confirmed
  bool has_failed_batch_ = false;
  bool is_attempting_ = false;  // the oldest batch's effects
  std::optional<Releaser::Outcome> failed_effect_;
  std::optional<Recheck> recheck_;  // in the oldest batch; nothing else is sent meanwhile
  Time round_trip_ = parts_.round_trip;
  Contention contention_;
  Warnings warnings_{parts_.send};
  Dates dates_;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace ahead::run

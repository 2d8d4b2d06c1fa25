// What the Pipeline does when a guess, a date or an effect has failed.
#include "run/supervisor/batches/pipeline.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/undo/rollback.h"

namespace ahead::run {
namespace {

// After a failed group of effects, its process makes at most this many directly. Once it has waited
// for one it is committed, and makes the others directly anyway until it next guesses.
constexpr size_t kMostEffectsToWaitFor = 16;

}  // namespace

void Pipeline::undo_failed_batch(const Pending& batch) {
  const Time start = read_clock();
  const std::vector<JournalStep> steps = without_repeats(steps_in(batch.range), batch.spoiled);
  const JobLock lock;
  const BatchRange unconfirmed = close_unconfirmed();
  Blame blame = find_blame(batch.verdict, steps, batch.spoiled, steps_in(unconfirmed));
  if (was_long_upload(batch, start) &&
      std::ranges::count(blame.stale_facts, key_of_own_times()) > 0) {
    dates_.note_narrow_link(start, round_trip_);
    contention_.keep_contended(key_of_own_times(), start);
  }
  for (const Key fact : blame.stale_facts) {
    warnings_.give_way(fact, start);
    contention_.note_failure(fact, start, round_trip_);
  }
  for (const JournalStep& step : blame.wrong) {
    if (!blame.stale_facts.empty() && step.guess &&
        step.process->rollback_count >= kRollbacksUntilBackOff)
      step.process->back_off_for = kBackOffFacts;
  }
  parts_.account.wrong_guesses += blame.wrong.size();
  undo(unconfirmed, std::move(blame), start);
}

void Pipeline::redate_late_batch(const Pending& batch) {
  const Time start = read_clock();
  parts_.account.late_batches++;
  Dates::Remedy remedy =
      dates_.find_remedy(batch.verdict, without_repeats(steps_in(batch.range), batch.spoiled),
                         was_long_upload(batch, start), round_trip_);
  const JobLock lock;
  const BatchRange unconfirmed = close_unconfirmed();
  // What a command has done before Ctrl-C is saved, unless it would overwrite a later change.
  const bool has_dead =
      blame_the_killed(remedy.blame, batch.verdict.was_overtaken() ? 0 : kKeySignals);
  for (Pending& survivor : pending_) {
    if (has_dead && !survivor.alive_at && survivor.date.epoch) survivor.alive_at = survivor.date;
    if (survivor.date.epoch && remedy.date.epoch)
      survivor.date = later_of(survivor.date, remedy.date);
    if (survivor.range.after->at < job().looks.undated_through)
      survivor.dated_through = std::min(survivor.dated_through, remedy.dated_through);
    if (!has_dead)
      survivor.alive_at = survivor.dated_through == UINT64_MAX ? std::nullopt : batch.verdict.clock;
  }
  if (dates_.is_link_narrow()) contention_.keep_contended(key_of_own_times(), start);
  if (remedy.goes_unguarded) pending_.front().alive_at.reset();
  if (remedy.blame.wrong.empty()) return unsend();
  parts_.account.wrong_guesses += remedy.blame.wrong.size();
  undo(unconfirmed, std::move(remedy.blame), start);
}

void Pipeline::undo_failed_effect(const Releaser::Outcome& outcome) {
  const Time start = read_clock();
  Output& failed = *outcome.failed;
  Blame blame{.wrong = {{.at = failed.at, .process = failed.process}},
              .causes = {{outcome.path.empty() ? describe_target(failed) : outcome.path,
                          outcome.error == ESTALE
                              ? "was changed"
                              : std::string("was refused: ") + std::strerror(outcome.error)}}};
  if (failed.action == Output::Action::lock_local)
    contention_.note_failure(key_of_locks(as_local_change(failed)->mutation.ino), start,
                             round_trip_);
  const JobLock lock;
  failed.process->effects_to_wait_for = std::min(outcome.group_size, kMostEffectsToWaitFor);
  save_passed_changes();
  parts_.account.wrong_guesses++;
  undo(close_unconfirmed(), std::move(blame), start);
}

// In a run that waited, their processes would be blocked in a write and the others would go on. So
// they go back and wait by themselves, out of the queue. False if there are none.
bool Pipeline::undo_changes_behind_backlog(const Pending& batch) {
  if (!job().streams.has_backlog() || failed_effect_) return false;
  const Time start = read_clock();
  const std::vector<JournalStep> steps = steps_in(batch.range);
  const JobLock lock;
  Blame blame{.causes = {{"the job's output", "was not taken by its reader"}}};
  for (const JournalStep& step : steps) {
    if (step.change && step.change->is_guess && job().streams.holds_up(step.change->streamed))
      blame.wrong.push_back({.at = step.at, .process = step.process});
  }
  if (blame.wrong.empty()) return false;
  undo(close_unconfirmed(), std::move(blame), start);
  return true;
}

// Some guesses are for the supervisor to check, before their batch is sent.
bool Pipeline::is_found_wrong(Pending& batch) {
  if (!batch.wrong_at_home) {
    draft_of(batch).looks_after_output.blame_changed(batch.wrong_at_home.emplace());
    warnings_.find_wrong(batch.range, *batch.wrong_at_home);
  }
  return !batch.wrong_at_home->wrong.empty();
}

// False if it has not been found wrong.
bool Pipeline::undo_unsent_batch(const Pending& batch) {
  if (!batch.wrong_at_home || batch.wrong_at_home->wrong.empty() || failed_effect_) return false;
  const Time start = read_clock();
  const JobLock lock;
  undo(close_unconfirmed(), *batch.wrong_at_home, start);
  return true;
}

void Pipeline::undo_changes_of_the_dead() {
  parts_.dying.lift_fence();
  const JobLock lock;
  cancel(parts_.dying.blame_the_dead(steps_in(close_unconfirmed())));
}

// A rollback lays the unsaved changes over the cache again, which has these already.
void Pipeline::save_passed_changes() {
  for (Pending& batch : pending_) {
    if (batch.state != Pending::State::passed) return;
    Confirmation confirmation{.append_ends = batch.verdict.append_ends};
    for_each_record(*batch.range.after, *batch.range.boundary,
                    [&](Record& record) REQUIRES_JOB_LOCK {
                      if (record.as<Change>()) run::confirm(record, confirmation);
                    });
    for (const Inode& inode : std::exchange(batch.verdict.inodes, {})) job().overlay.confirm(inode);
  }
}

BatchRange Pipeline::close_unconfirmed() {
  collect(job().journal.close_batch().at);
  return {pending_.front().range.after, last_boundary_};
}

void Pipeline::undo(const BatchRange& unconfirmed, Blame blame, Time start) {
  const DyingProcesses::Undoing undoing(parts_.dying);
  const size_t processes = roll_back(unconfirmed, blame.wrong, parts_.cache, parts_.checkpoints,
                                     [&](pid_t pid) { undoing.may_wait_for(pid); });
  parts_.redo.note_rollback();
  parts_.account.add({start, read_clock(), processes, std::move(blame.causes)});
  unsend();
}

void Pipeline::unsend() {
  for (Pending& batch : pending_) batch.hold_id = 0, batch.checks.reset();
  for (sent_ = 0; sent_ < pending_.size() && pending_[sent_].state == Pending::State::passed;)
    sent_++;
  for (size_t i = sent_; i < pending_.size(); i++) {
    Pending& survivor = pending_[i];
    survivor = {.range = survivor.range,
                .date = survivor.date,
                .groups_generation = survivor.groups_generation,
                .dated_through = survivor.dated_through,
                .alive_at = survivor.alive_at,
                .may_be_spoiled = false,
                .guesses = survivor.guesses};
  }
  unanswered_id_ = 0;
  has_failed_batch_ = false;
}

}  // namespace ahead::run

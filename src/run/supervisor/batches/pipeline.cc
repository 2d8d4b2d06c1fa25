#include "run/supervisor/batches/pipeline.h"

#include "run/state/probes.h"
#include "run/supervisor/batches/restamps.h"
#include "run/supervisor/batches/temporaries.h"
#include "run/supervisor/claims.h"
#include "run/supervisor/command_news.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

const Boundary& end_of(const BatchRange& range) { return *range.boundary->as<Boundary>(); }

AssumedGroups assumed_groups(uint64_t generation, const BatchRange& range) {
  if (job().settings.groups_named_at < range.after->at) return {generation};
  AssumedGroups assumed{generation, job().settings.more_named_groups};
  for (const uint64_t entry : job().settings.named_groups) {
    if (entry != 0) assumed.named.push_back(entry - 1);
  }
  return assumed;
}

}  // namespace

void Pipeline::collect(Position boundary) {
  for (Record* record = last_boundary_; record->at < boundary;) {
    record = record->next;
    parts_.account.processes += record->kind == Record::Kind::birth;
    if (const Boundary* end = record->as<Boundary>())
      pending_.push_back({{std::exchange(last_boundary_, record), record},
                          end->date,
                          job().settings.groups_generation});
  }
}

void Pipeline::admit(Position boundary) {
  collect(boundary);
  send_ready();
}

void Pipeline::advance() {
  do {
    while (parts_.dying.is_fenced() && may_cancel()) undo_changes_of_the_dead();
    send_ready();
  } while (!pending_.empty() && advance_oldest());
  send_marks();
}

void Pipeline::send_marks() {
  if (has_failed_batch_) return;
  const Record* last_sent = sent_ < pending_.size() ? pending_[sent_].range.after : last_boundary_;
  warnings_.send_marks(last_sent->at, unanswered_id_);
}

// False if it has to wait.
bool Pipeline::advance_oldest() {
  Pending& batch = pending_.front();
  if (batch.state == Pending::State::failed) {
    // The daemon sends an expired batch again by itself, unless the job is fenced.
    if (batch.verdict.has_expired() && parts_.dying.is_fenced()) return unsend(), true;
    is_late(batch.verdict) ? redate_late_batch(batch) : undo_failed_batch(batch);
    return true;
  }
  if (batch.state == Pending::State::unsent)
    return undo_unsent_batch(batch) || undo_changes_behind_backlog(batch);
  if (batch.state != Pending::State::passed || batch.hold_id != 0) return false;
  parts_.receive_sinks();
  job().journal.passed = batch.range.boundary->at;
  if (!failed_effect_ && attempt_effects(batch)) {
    confirm(batch);
    pending_.pop_front();
    sent_--;
    return true;
  }
  if (!failed_effect_) return false;
  const auto next = std::ranges::find_if(
      pending_, [](const Pending& one) { return one.state != Pending::State::passed; });
  if (next != pending_.end() && next->state == Pending::State::sent) return false;
  undo_failed_effect(*std::exchange(failed_effect_, std::nullopt));
  return true;
}

// True once all of the batch's effects that could fail have been made.
bool Pipeline::attempt_effects(Pending& batch) {
  if (end_of(batch.range).last_effect <= batch.range.after->at) return true;
  if (recheck_ && send_recheck()) return false;
  if (!std::exchange(is_attempting_, true)) {
    note_append_ends(*batch.range.after, *batch.range.boundary, batch.verdict.append_ends);
    parts_.releaser.attempt(batch.range, batch.held_until, checks_of(batch));
  }
  const std::optional<Releaser::Outcome> outcome = parts_.releaser.take_outcome();
  if (!outcome) return false;
  is_attempting_ = false;
  if (outcome->needs_recheck) {
    Record* last = batch.range.boundary;
    for (const Pending& later : pending_) {
      if (later.state != Pending::State::passed || batch.rechecks_alone) break;
      last = later.range.boundary;
    }
    recheck_.emplace(batch.range, *last, *outcome->failed);
    return attempt_effects(batch);
  }
  batch.is_all_out = outcome->is_all_out;
  if (outcome->failed) failed_effect_ = outcome;
  return !outcome->failed;
}

// False if there is nothing to ask. It follows from no other batch, so it waits for their verdicts.
bool Pipeline::send_recheck() {
  if (recheck_->steps().empty()) {
    recheck_->check().guesses_follow = 0;
    recheck_.reset();
    return false;
  }
  if (recheck_->id != 0 || (unanswered_id_ != 0 && !has_failed_batch_)) return true;
  Batch message{parts_.stream, recheck_->id = ++last_id_, 0, recheck_->steps()};
  message.assumed_groups =
      assumed_groups(pending_.front().groups_generation, pending_.front().range);
  message.hold = hold_for(round_trip_);
  recheck_->sent = hold_clock();
  parts_.account.rechecks++;
  probe::batch_sending(message.id, pending_.front().range.boundary->at);
  parts_.send(std::move(message));
  return true;
}

void Pipeline::judge_recheck(const Verdict& verdict) {
  if (recheck_->is_failed_by(verdict)) {
    failed_effect_ = {&recheck_->check(), ESTALE, 1, "a file read after an effect on local disk"};
  } else {
    recheck_->settle(verdict);
    // There is no hold if a later guess is wrong by now, and that must not spoil every try.
    pending_.front().rechecks_alone |= verdict.held == 0;
    for (Pending& batch : pending_) {
      if (batch.range.boundary->at > recheck_->covers_through()) break;
      batch.held_until = std::max(batch.held_until, end_of_hold(recheck_->sent, verdict));
    }
  }
  recheck_.reset();
  advance();
}

// A backlog is known by the time that its batch's effects have been made.
bool Pipeline::awaits_effects(const BatchRange& range) const {
  if (end_of(range).barrier > made()) return true;
  if (!job().streams.has_backlog() && job().copied.first_lost == 0) return false;
  Streamed streamed;
  for_each_record(*range.after, *range.boundary, [&](Record& record) {
    if (const Change* change = record.as<Change>()) streamed.learn(change->streamed);
  });
  const JobLock lock;
  const CopiedOutput& copied = job().copied;
  if (copied.first_lost && streamed.last >= copied.first_lost && streamed.bits & copied.lost_bits)
    abandon_job(kRelayedOutputLost);
  return job().streams.holds_up(streamed);
}

Pipeline::Draft& Pipeline::draft_of(Pending& batch) {
  if (batch.draft) return *batch.draft;
  Draft& draft = batch.draft.emplace(Draft{steps_in(batch.range)});
  batch.spoiled = batch.may_be_spoiled ? choose_to_spoil(draft.all_steps) : nullptr;
  draft.steps = without_repeats(draft.all_steps, batch.spoiled);
  draft.dead_temporaries = dead_temporaries(batch.range, draft.all_steps);
  const auto is_undated = [](const JournalStep& step) {
    return step.change && step.change->is_undated;
  };
  if (draft.dead_temporaries.empty() && std::ranges::none_of(draft.steps, is_undated))
    draft.encoded = encode_steps(draft.steps, batch.spoiled, {}, false);
  draft.looks_after_output = LookRepeater::of_looks_after_output(batch.range);
  return draft;
}

const std::shared_ptr<LookRepeater>& Pipeline::checks_of(Pending& batch) {
  if (!batch.checks)
    batch.checks = std::make_shared<LookRepeater>(LookRepeater::of_checks(batch.range));
  return batch.checks;
}

void Pipeline::send_ready() {
  if (recheck_ || last_close_ > job().journal.released || parts_.dying.is_fenced()) return;
  for (; sent_ < pending_.size() && !has_failed_batch_ && !failed_effect_; sent_++) {
    Pending& batch = pending_[sent_];
    if (awaits_sealing(batch.range.boundary->at)) return;
    if (warnings_.holds_back(batch.range)) return;
    if (awaits_effects(batch.range)) return void(draft_of(batch));
    batch.flight.begun = read_clock();
    if (is_found_wrong(batch)) return;
    const std::vector<JournalStep>& steps = draft_of(batch).all_steps;
    if (is_held_back_ && holds_back(batch, steps)) return;
    if (!may_overtake_temporaries(batch, steps)) return;
    send(batch);
  }
}

// If the redo log has no room, the share's changes go back, and then wait as for any local disk.
// On a disk that was known to be short of room, those that have no checkpoint overtake nothing in
// their own batch: see order_after().
bool Pipeline::may_overtake_temporaries(Pending& batch, const std::vector<JournalStep>& steps) {
  const auto first = std::ranges::find_if(steps, &JournalStep::change);
  if (first == steps.end()) return true;
  if (parts_.redo.awaits_release(batch.range)) return false;
  if (parts_.redo.write({pending_.front().range.after, batch.range.boundary}, last_id_ + 1,
                        volume_of(first->change->mutation), made()))
    return true;
  if (parts_.redo.awaits_release(batch.range)) return false;
  Blame blame{.causes = {{"$TMPDIR", "had no room for its redo log"}}};
  for (const JournalStep& step : steps) {
    if (!step.change || step.change->overtakes <= batch.range.after->at) continue;
    if (step.change->is_undated)
      abandon_job("cannot write the redo log of $TMPDIR, though its disk had room");
    blame.wrong.push_back({.at = step.at, .process = step.process});
  }
  batch.wrong_at_home = std::move(blame);
  return batch.wrong_at_home->wrong.empty();
}

void Pipeline::cool(Time now) {
  dates_.cool(now, has_backlog() || is_waiting_since(now - Dates::kLongTry));
  if (dates_.is_link_narrow()) contention_.keep_contended(key_of_own_times(), now);
  contention_.cool(now);
  warnings_.cool(now);
  parts_.redo.trim();
  parts_.redo.measure_room();
}

// A call guesses an inode's access before it judges the rights, so whatever went by the old groups
// lies before this boundary.
void Pipeline::note_groups(uint64_t generation) {
  if (generation == job().settings.groups_generation) return;
  const JobLock lock;
  close_unconfirmed();
  job().settings.groups_generation = generation;
  job().journal.ask_to_close_batch(Journal::Urgency::due);  // which has that batch sent
}

void Pipeline::hold_back(bool is_any_down, std::vector<VolumeId> down_alone) {
  is_held_back_ = is_any_down || !down_alone.empty();
  if (down_alone == down_alone_) return;
  down_alone_ = std::move(down_alone);
  for (Pending& batch : pending_) batch.was_given_back = false;
}

void Pipeline::take_back(Pending& batch) {
  if (down_alone_.empty()) abandon_job("the server skipped a batch for no reason");
  unsend();
  batch.was_given_back = true;
  advance();
}

// It goes by the volume that would judge the batch. That may have copies of the folders above it,
// so a guess about another does not show that the other is needed. Only its sequencer can say.
bool Pipeline::holds_back(const Pending& batch, const std::vector<JournalStep>& steps) {
  if (steps.empty()) return false;
  const auto change = std::ranges::find_if(steps, &JournalStep::change);
  const VolumeId volume = change == steps.end() ? volume_of(steps.back().guess->ino)
                                                : volume_of(change->change->mutation);
  const auto is_down = [this](VolumeId one) { return std::ranges::count(down_alone_, one) > 0; };
  if (down_alone_.empty() || is_down(volume)) return probe_link(volume), true;
  if (!batch.was_given_back) return false;
  VolumeId needed = down_alone_.back();
  for (const JournalStep& step : steps) {
    if (step.guess && is_down(volume_of(step.guess->ino))) needed = volume_of(step.guess->ino);
  }
  probe_link(needed);
  return true;
}

// An empty batch. Its verdict says at once that the link is back, and the daemon ends the job if
// none comes within its patience.
void Pipeline::probe_link(VolumeId volume) {
  if (unanswered_id_ != 0 || probe_id_ != 0) return;
  parts_.send(AskLink{.probed = volume});
  parts_.send(Batch{parts_.stream, probe_id_ = ++last_id_});
}

bool Pipeline::may_cancel() const {
  const auto may_be_saved = [](const Pending& batch) {
    return batch.state != Pending::State::unsent && batch.has_changes;
  };
  return !has_failed_batch_ && !failed_effect_ && !is_attempting_ &&
         (pending_.empty() || pending_.front().state != Pending::State::passed) &&
         std::ranges::none_of(pending_, may_be_saved);
}

void Pipeline::cancel(Blame blame) {
  AHEAD_CHECK(may_cancel());
  if (!blame.wrong.empty()) undo(close_unconfirmed(), std::move(blame), read_clock());
}

bool Pipeline::is_waiting_since(Time then) const {
  if (pending_.empty()) return false;
  const Pending& oldest = pending_.front();
  if (oldest.state == Pending::State::sent) return oldest.flight.sent <= then;
  return is_held_back_ && (down_alone_.empty() || probe_id_ != 0);
}

const BufferedGuess* Pipeline::choose_to_spoil(const std::vector<JournalStep>& all_steps) {
  if (parts_.chaos == 0) return nullptr;
  std::unordered_set<const Process*> guessers;
  std::vector<const BufferedGuess*> guesses;
  for (const JournalStep& step : all_steps) {
    if (step.guess) {
      guessers.insert(step.process);
      guesses.push_back(step.guess);
    }
  }
  const double all_right = std::pow(1 - parts_.chaos, guessers.size());
  return std::bernoulli_distribution(all_right)(random_) ? nullptr
                                                         : guesses[random_() % guesses.size()];
}

void Pipeline::send(Pending& batch) {
  Draft draft = std::move(draft_of(batch));
  batch.draft.reset();
  const std::vector<JournalStep>&all_steps = draft.all_steps, &steps = draft.steps;
  if (end_of(batch.range).last_effect > batch.range.after->at) {
    parts_.receive_sinks();
    parts_.names.watch(batch.range);
  }
  if (batch.guesses == 0) parts_.account.guesses += all_steps.size();
  batch.guesses = all_steps.size();
  batch.has_changes = std::ranges::any_of(all_steps, &JournalStep::change);
  for (const JournalStep& step : all_steps) {
    if (step.change)
      batch.last_proposed = std::max(batch.last_proposed, step.change->mutation.time);
  }
  batch.state = all_steps.empty() ? Pending::State::passed : Pending::State::sent;
  if (all_steps.empty()) return warnings_.note_steps(all_steps, parts_.account.processes);
  batch.id = ++last_id_;
  // A failed effect could bring back a process that has such a file open, after it is committed.
  // dead_temporaries() allows for this batch's own effects.
  if (batch.range.after->as<Boundary>()->last_effect > job().journal.confirmed)
    draft.dead_temporaries.clear();
  Batch message{parts_.stream, batch.id, std::exchange(unanswered_id_, batch.id)};
  message.assumed_groups = assumed_groups(batch.groups_generation, batch.range);
  add_date(batch, steps, message);
  const bool needs_hold = settle_guess_checks(batch.range, made());
  if (needs_hold && !warnings_.is_giving_way()) message.hold = hold_for(round_trip_);
  batch.hold_asked_at = hold_clock();
  message.steps = draft.encoded ? std::move(*draft.encoded)
                                : encode_steps(steps, batch.spoiled, draft.dead_temporaries,
                                               message.date.has_value());
  batch.flight = {.begun = batch.flight.begun,
                  .sent = read_clock(),
                  .steps = steps.size(),
                  .bytes = message.steps.size()};
  probe::batch_sending(batch.id, batch.range.boundary->at);
  parts_.send(std::move(message));
  if (needs_hold && warnings_.is_giving_way()) ask_for_narrow_hold(batch);
  warnings_.note_steps(all_steps, parts_.account.processes);
  checks_of(batch);
}

// A hold covers all the guesses of its batch. So those that need one follow in a batch of their
// own, as for a recheck, and a colleague who changes any other does not wait.
void Pipeline::ask_for_narrow_hold(Pending& batch) {
  const std::vector<JournalStep> steps = without_repeats(checked_guesses(batch.range), nullptr);
  if (steps.empty()) return;
  batch.hold_id = ++last_id_;
  Batch message{parts_.stream, batch.hold_id, std::exchange(unanswered_id_, batch.hold_id),
                encode_steps(steps, nullptr, {}, false)};
  message.assumed_groups = assumed_groups(batch.groups_generation, batch.range);
  message.hold = hold_for(round_trip_);
  probe::batch_sending(message.id, batch.range.boundary->at);
  parts_.send(std::move(message));
}

// Without the hold, the checks ask again. If it has failed, the batches behind it are skipped.
void Pipeline::judge_narrow_hold(Pending& batch, const Verdict& verdict) {
  batch.hold_id = 0;
  batch.held_until = end_of_hold(batch.hold_asked_at, verdict);
  if (unanswered_id_ == verdict.id) unanswered_id_ = 0;
  if (verdict.outcome == Verdict::Outcome::failed) unsend();
  advance();
}

void Pipeline::add_date(const Pending& batch, const std::vector<JournalStep>& steps,
                        Batch& message) {
  message.alive_at = batch.alive_at;
  if (batch.alive_at) message.known_versions = known_versions(steps);
  if (batch.date.epoch == 0) return;
  const Position through = std::min(batch.dated_through, Dates::last_to_need_date());
  message.dated_steps =
      std::ranges::upper_bound(steps, through, {}, &JournalStep::at) - steps.begin();
  if (message.dated_steps == 0) return;
  message.date = batch.date;
  // Under --chaos some batches get a date that no sequencer accepts.
  if (batch.may_be_spoiled && parts_.chaos > 0 &&
      std::bernoulli_distribution(parts_.chaos)(random_))
    message.date->epoch = UINT64_MAX;
}

void Pipeline::judge(const Verdict& verdict, Time round_trip) {
  if (verdict.clock) Dates::observe(*verdict.clock);
  if (down_alone_.empty() ||
      (verdict.id == probe_id_ && verdict.outcome != Verdict::Outcome::skipped))
    is_held_back_ = false;
  if (verdict.id == probe_id_) probe_id_ = 0;
  if (verdict.room) {
    const JobLock lock;
    job().is_near_quota |= *verdict.room < kShareRoomMargin;
  }
  if (recheck_ && verdict.id == recheck_->id) return judge_recheck(verdict);
  if (const auto held = std::ranges::find(pending_, verdict.id, &Pending::hold_id);
      held != pending_.end())
    return judge_narrow_hold(*held, verdict);
  // One that was sent before a rollback is no longer known.
  const auto batch = std::ranges::find(pending_, verdict.id, &Pending::id);
  if (batch == pending_.end()) return;
  if (verdict.outcome == Verdict::Outcome::skipped) {
    if (!has_failed_batch_) take_back(*batch);
    return;
  }
  round_trip_ = round_trip;
  batch->flight.answered = read_clock();
  batch->flight.passed = verdict.outcome == Verdict::Outcome::passed;
  parts_.account.add(batch->flight);
  batch->held_until = end_of_hold(batch->hold_asked_at, verdict);
  batch->verdict = verdict;
  if (batch->flight.passed && batch->last_proposed)
    await_clock_after_restamp(verdict, batch->last_proposed);
  batch->state = batch->flight.passed ? Pending::State::passed : Pending::State::failed;
  has_failed_batch_ |= !batch->flight.passed;
  if (batch->flight.passed) dates_.note_pass(), contention_.note_pass(batch->range);
  if (unanswered_id_ == verdict.id) unanswered_id_ = 0;
  advance();
}

void Pipeline::confirm(Pending& batch) {
  const std::vector<Record*> records =
      records_to_confirm(*batch.range.after, *batch.range.boundary);
  Confirmation confirmation{.append_ends = batch.verdict.append_ends};
  std::vector<pid_t> lingering;
  parts_.redo.note_confirmed(batch.range);
  {
    const JobLock lock;
    for (Record* record : records) run::confirm(*record, confirmation);
    for (const Inode& inode : batch.verdict.inodes) job().overlay.confirm(inode);
    publish_command();  // a Ctrl-Z may answer this batch's output
    job().journal.confirmed = batch.range.boundary->at;
    job().looks.free_confirmed();
    job().journal.progress.notify();
    parts_.checkpoints.collect(read_clock());
    lingering = parts_.checkpoints.take_lingering(confirmation.awaits_clones);
  }
  parts_.account.note_confirmed(batch.flight, read_clock());
  if (confirmation.awaits_clones) last_close_ = batch.range.boundary->at;
  if (batch.is_all_out && lingering.empty()) made_early_ = batch.range.boundary->at;
  parts_.releaser.release(batch.range, [this, lingering = std::move(lingering)] {
    for (const pid_t pid : lingering) parts_.checkpoints.await_dismissed(pid);
  });
}

uint64_t Pipeline::open_guesses() const {
  uint64_t count = 0;
  for (const Pending& batch : pending_) count += batch.guesses;
  return count;
}

}  // namespace ahead::run

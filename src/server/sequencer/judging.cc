// How the Sequencer judges a batch whose turn has come: it runs the steps tentatively, admits the
// changes past others' reservations, and commits them. Every other way out undoes them.
#include "server/sequencer/append_ends.h"
#include "server/sequencer/corrections.h"
#include "server/sequencer/sequencer.h"

namespace ahead::server {

using Outcome = Verdict::Outcome;
using Reserved = Reservations::Kind;

// One tentative run of a batch. Whatever has not been kept when it ends is undone.
struct Sequencer::Trial {
  Trial(Sequencer& all, Caller& sender, const Batch& sent, Judgement& answer, Attempt& call)
      : state(all.state_),
        caller(sender),
        batch(sent),
        judgement(answer),
        attempt(call),
        submitter(state, caller, batch),
        stamper(all.timestamps_, submitter, all.warnings_.foretold_time({batch.stream, &caller})),
        date_check(all.backdating_, submitter, batch, attempt.admission.date,
                   attempt.admission.alive_at),
        stamps({state, all.stamped_reads_, all.folder_counter_, stamper, date_check,
                all.backdating_, all.reservations_},
               caller, batch),
        transaction(state, stamper, date_check, stamps, all.long_writes_, all.lock_turns_,
                    all.lost_mappings_, all.wall_turns_, caller, batch, all.disk_full_,
                    all.disk_full_ && all.state_.log().has_spent_reserve(),
                    all.options_.disk_space) {}
  Trial(const Trial&) = delete;
  ~Trial() { state.undo(); }

  bool may_pass() const { return conflicts.empty() && !is_wrong_elsewhere; }
  bool mutates() const { return transaction.mutations() > 0; }
  bool is_check() const { return caller.check.asker != nullptr; }
  void refuse_last_mutation(int error) { conflicts = {{transaction.last_mutation(), error}}; }
  Next defer() {
    conflicts.clear();
    judgement.verdict.outcome = Outcome::skipped;
    judgement.deferred = true;
    return Next::stop;
  }
  const std::vector<FactKey>& changes() {
    if (changed.empty()) changed = transaction.facts_changed();
    return changed;
  }

  StateCache& state;
  Caller& caller;
  const Batch& batch;
  Judgement& judgement;
  Attempt& attempt;
  const Submitter submitter;
  BatchStamper stamper;
  DateCheck date_check;
  StampCheck stamps;
  Transaction transaction;
  const WaiterId waiter{batch.stream, &caller};
  std::vector<Conflict>& conflicts = judgement.verdict.conflicts;
  bool is_wrong_elsewhere = false;
  bool is_only_late = false;
  std::vector<FactKey> changed;
};

Status Sequencer::try_batch(Caller& caller, const Batch& batch, Judgement& judgement,
                            Attempt& attempt) {
  if (!batch.leased_reads.empty()) {
    Reach reach = reach_of(caller, state_);
    for (const PastRead& read : batch.leased_reads) note_read(caller, reach, read, {}, nullptr);
    state_.keep();
    state_.reset_budget();
  }
  const Result<Next> next = [&] {
    Trial trial(*this, caller, batch, judgement, attempt);
    Result<Next> after = run(trial);
    if (after && *after == Next::go_on) after = admit(trial);
    if (after && *after == Next::go_on) after = commit(trial);
    if (after && *after == Next::go_on) give_verdict(trial);
    return after;
  }();
  if (!next) return next.error();
  if (*next == Next::go_on || *next == Next::stop) return {};
  state_.reset_budget();
  if (*next == Next::run_again) return try_batch(caller, batch, judgement, attempt);
  coordinator_.split(caller, batch, time_of_day_);
  return try_when_admitted(caller, batch, judgement, attempt);
}

Result<Sequencer::Next> Sequencer::run(Trial& trial) {
  Transaction& transaction = trial.transaction;
  const std::optional<uint32_t> checked = trial.attempt.admission.checked;
  if (!transaction.run(territory_, checked.has_value()))
    return Error{EPROTO, "a batch is malformed"};
  if (trial.is_check() && (trial.mutates() || transaction.foreign_guesses() > 0))
    return Error{EPROTO, "a check is not only of this volume's guesses"};
  if (transaction.foreign_guesses() > 0 && !checked) return Next::ask_other_volumes;
  // The volume of one of its guesses was made while the others were being checked.
  if (transaction.foreign_guesses() > checked.value_or(0)) {
    trial.judgement.verdict.outcome = Outcome::skipped;
    return Next::stop;
  }
  trial.is_wrong_elsewhere = checked && !coordinator_.were_all_right(trial.waiter);
  trial.conflicts = std::move(transaction.conflicts());
  if (!trial.conflicts.empty() && trial.conflicts.back().error == LongWrites::kDeferred) {
    trial.conflicts.pop_back();
    if (trial.may_pass()) return trial.defer();
  }
  if (trial.may_pass()) {
    trial.conflicts = std::move(trial.date_check.conflicts());
    trial.is_only_late = !trial.conflicts.empty();
  }
  return must_await_turn(trial) ? trial.defer() : Next::go_on;
}

bool Sequencer::must_await_turn(Trial& trial) {
  const std::optional<Date> now = backdating_.now();
  if (!now) return false;
  const std::vector<Ino>& files = trial.date_check.changed_files();
  if (trial.judgement.verdict.was_overtaken() && trial.batch.waits_for_turn)
    return change_turns_.line_up(trial.caller.user.uid, trial.batch, files, now->time);
  // Whoever has the turn is waiting for the rest of a long write.
  return trial.may_pass() && !trial.date_check.continues_write() &&
         !change_turns_.admit(trial.batch, files, now->time);
}

Sequencer::Next Sequencer::admit(Trial& trial) {
  if (!trial.mutates()) return Next::go_on;
  const auto waits_for = [&](Reserved kind) {
    return reservations_.any(kind) && set_aside_for(trial, kind, trial.changes());
  };
  // A batch that has failed only its date check will be sent again. Queue it behind conflicting
  // holds now, which stops new holds on those facts. Otherwise a colleague who polls could take a
  // new hold before every retry, and starve it.
  if (!trial.may_pass())
    return trial.is_only_late && waits_for(Reserved::hold) ? Next::stop : Next::go_on;

  if (const LeasedChanges& leased = trial.transaction.leased_changes(); !leased.empty()) {
    const ReadLeases::Way way = read_leases_.clear_way(trial.caller, leased);
    if (way.has_new_reads) return Next::run_again;
    if (set_aside_for(trial, Reserved::lease, way.recalled)) return Next::stop;
  }
  if (warnings_.any()) {
    // What a job's batch would do is speculative, and so is not for other clients to see.
    const bool may_foretell = !trial.batch.assumed_groups && !trial.batch.date;
    if (warnings_.warn_of(trial.waiter, trial.changes(),
                          may_foretell ? std::optional(time_of_day_) : std::nullopt))
      return Next::run_again;
    const std::optional<FactKey> marks = warnings_.key_of_marks(trial.waiter);
    if (marks && set_aside_for(trial, Reserved::warning, {&*marks, 1})) return Next::stop;
  }
  return waits_for(Reserved::hold) || waits_for(Reserved::read_lock) ? Next::stop : Next::go_on;
}

bool Sequencer::set_aside_for(Trial& trial, Reserved kind, std::span<const FactKey> facts) {
  const void* const obstacle = reservations_.admit(
      trial.waiter, kind, facts, coordinator_.seniority_of(trial.waiter, time_of_day_));
  if (!obstacle) return false;
  // Nobody waits while holding locks in another volume, so there is no deadlock.
  coordinator_.release_locks(trial.waiter);
  // Any other wait ends without this job's help, and a build has many of a millisecond each.
  if (kind == Reserved::warning) warnings_.excuse(trial.waiter);
  trial.attempt.progress = {Progress::Kind::waiting, obstacle};
  add_alone(counters_.read_lock_waits, kind == Reserved::read_lock);
  add_alone(counters_.content_waits, kind == Reserved::content);
  return true;
}

Result<Sequencer::Next> Sequencer::commit(Trial& trial) {
  if (!trial.may_pass()) return Next::go_on;
  Transaction& transaction = trial.transaction;
  if (!trial.mutates()) {
    if (trial.stamper.publish_reads() && !state_.try_keep())
      trial.conflicts = {{transaction.guesses() - 1, E2BIG}};
    return Next::go_on;
  }
  const Caller& caller = trial.caller;
  const StreamId stream = trial.batch.stream;
  const bool is_first = !state_.find(stream_key(stream));
  if (is_first && !sessions_.may_add_stream(caller))
    return trial.refuse_last_mutation(EDQUOT), Next::go_on;
  if (!transaction.drafts().empty()) {
    const Status finished = finish_content(trial);
    if (!finished && finished.error().code != E2BIG) return finished.error();
    if (!finished) return trial.refuse_last_mutation(E2BIG), Next::go_on;
    if (trial.attempt.progress.kind != Progress::Kind::done) return Next::stop;
    trial.conflicts = std::move(transaction.conflicts());
    if (!trial.may_pass()) return Next::go_on;
  }
  trial.stamper.publish_reads();
  record(caller, trial.batch, transaction);
  if (!state_.try_keep()) return trial.refuse_last_mutation(E2BIG), Next::go_on;

  trial.stamper.commit();
  if (const std::optional<Date> now = backdating_.now())
    trial.date_check.commit(change_turns_.first_arrival(trial.batch, now->time));
  trial.judgement.floor = timestamps_.floor_of(caller.user.uid, stream);
  if (is_first) sessions_.add_stream(caller, stream);
  Change change = transaction.describe(trial.judgement);
  change.author = caller.session;
  state_.announce(encode(change));
  if (warnings_.key_of_marks(trial.waiter)) reservations_.end_turn(trial.changes());
  warnings_.finish(trial.waiter, change.names);
  trial.judgement.facts.names = std::move(change.names);
  return Next::go_on;
}

void Sequencer::give_verdict(Trial& trial) {
  Transaction& transaction = trial.transaction;
  Judgement& judgement = trial.judgement;
  const Batch& batch = trial.batch;
  if (!trial.may_pass()) state_.undo();  // now, since the corrections must not show its changes
  transaction.grant_handles(*trial.caller.handles);
  judgement.verdict.room = transaction.room();
  if (!trial.may_pass()) return explain_failure(trial);
  if (trial.is_check()) {
    judgement.deferred = !lock_facts(trial.caller, batch, transaction);
    if (judgement.deferred) judgement.verdict.outcome = Outcome::skipped;
    return;
  }
  // Guesses about other volumes are not this sequencer's to hold.
  if (batch.hold > 0 && backdating_.now() && transaction.foreign_guesses() == 0) {
    const std::vector<Guess> guesses = transaction.guesses_checked();
    judgement.verdict.held = trial.stamps.hold(transaction.facts_relied_on(guesses), batch.hold);
    backdating_.note_hold(trial.submitter.reader, guesses, judgement.verdict.held);
  }
  add_alone(counters_.batches_passed, 1);
  add_alone(counters_.guesses_confirmed, transaction.guesses());
  add_alone(counters_.guesses_stamped, trial.stamps.passed());
  add_alone(counters_.mutations_confirmed, transaction.mutations());
}

void Sequencer::explain_failure(Trial& trial) {
  const std::vector<Conflict>& conflicts = trial.conflicts;
  trial.judgement.verdict.outcome = Outcome::failed;
  state_.reset_budget();
  if (!conflicts.empty() && conflicts.back().error != E2BIG && !conflicts.back().is_about_date())
    explain_conflicts(state_, trial.caller, trial.batch, trial.judgement);
  if (trial.is_check()) return;
  if (trial.is_wrong_elsewhere) coordinator_.add_findings(trial.waiter, trial.judgement);
  if (const auto& lock = trial.transaction.obstacle())
    sessions_.fence_if_shut_out(lock->first, lock->second);
  add_alone(counters_.batches_failed, 1);
  add_alone(counters_.conflicts, conflicts.size());
}

Status Sequencer::finish_content(Trial& trial) {
  Transaction& transaction = trial.transaction;
  Attempt& attempt = trial.attempt;
  if (attempt.prepared && attempt.prepared->fits(transaction.drafts())) {
    // These files still have the contents that the job could not read, so that was damage.
    if (!attempt.prepared->status())
      state_.store().report_damage(attempt.prepared->status().error());
    AHEAD_TRY(attempt.prepared->status());
    transaction.finish(*attempt.prepared);
    return {};
  }
  if (reservations_.any(Reserved::content)) {
    std::vector<FactKey> files;
    for (const auto& [ino, draft] : transaction.drafts())
      files.push_back(fact_key(ino, Aspect::content));
    if (set_aside_for(trial, Reserved::content, files)) return {};
  }

  auto job = std::make_shared<ContentJob>(transaction.take_drafts(), state_.pending_chunks(),
                                          state_.store());
  if (job->bytes_to_hash() > kMaxBatchContentBytes) return Error{E2BIG};
  // To judge a mutation a second time takes about as long as to hash a kilobyte.
  constexpr uint64_t kMutationsPerAllowance = kInlineContentBytes / kKiB;
  const uint64_t allowances = 1 + transaction.mutations() / kMutationsPerAllowance;
  if (job->bytes_to_hash() <= allowances * options_.inline_content_bytes &&
      job->run_from_memory()) {
    transaction.finish(*job);
    return {};
  }
  add_alone(counters_.content_jobs, 1);
  hand_out(std::move(job), attempt);
  attempt.progress = {Progress::Kind::needs_content};
  // The user may have any number of jobs in line, so no other volume must wait for this one.
  coordinator_.release_locks(trial.waiter);
  return {};
}

void Sequencer::hand_out(std::shared_ptr<ContentJob> job, Attempt& attempt) {
  for (const auto& [ino, draft] : job->drafts())
    reservations_.reserve(Reserved::content, fact_key(ino, Aspect::content));
  attempt.job = std::move(job);
}

void Sequencer::take_back(const ContentJob& job) {
  for (const auto& [ino, draft] : job.drafts())
    reservations_.release(Reserved::content, fact_key(ino, Aspect::content));
}

void Sequencer::record(const Caller& caller, const Batch& batch, const Transaction& transaction) {
  auto& stream = state_.change(stream_key(batch.stream));
  if (!stream) stream = StreamRow{caller.user.uid, caller.session};
  stream->applied = batch.id;
  keep_append_ends(state_, *stream, batch, transaction.append_ends());
  if (transaction.locked().empty()) return;
  std::erase_if(stream->locked, [&](Ino ino) { return transaction.locked().contains(ino); });
  for (const auto& [ino, held] : transaction.locked()) {
    if (held) stream->locked.push_back(ino);
  }
}

}  // namespace ahead::server

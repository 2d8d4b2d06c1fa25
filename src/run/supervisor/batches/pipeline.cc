#include "run/supervisor/batches/pipeline.h"

#include "run/state/probes.h"
#include "run/supervisor/batches/blame.h"
#include "run/supervisor/batches/rewrites.h"
#include "run/supervisor/batches/temporaries.h"
#include "run/supervisor/record_rules.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/undo/rollback.h"

namespace ahead::run {

void Pipeline::collect(Position boundary) {
  for (Record* record = last_boundary_; record->at < boundary;) {
    record = record->next;
    parts_.account.processes += record->kind == Record::Kind::birth;
    if (record->as<Boundary>())
      pending_.push_back({.range = {std::exchange(last_boundary_, record), record}});
  }
}

void Pipeline::admit(Position boundary) {
  collect(boundary);
  send_ready();
}

void Pipeline::advance() {
  send_ready();
  confirm_passed();
}

void Pipeline::send_ready() {
  for (; sent_ < pending_.size(); sent_++) {
    Pending& batch = pending_[sent_];
    if (!batch.gate) batch.gate = gate_of(batch.range, parts_.cache);
    if (batch.gate->released > job().journal.released) return;
    if (batch.gate->delivered > job().journal.lost_after())
      abandon_job("the output's reader has gone, so files that it may have copied are being kept");
    send(batch);
  }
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
  std::vector<JournalStep> all_steps = steps_in(batch.range);
  if (batch.guesses == 0) parts_.account.guesses += all_steps.size();
  batch.guesses = all_steps.size();
  batch.spoiled = batch.may_be_spoiled ? choose_to_spoil(all_steps) : nullptr;
  batch.passed = all_steps.empty();
  batch.id = batch.passed ? 0 : ++last_id_;
  if (batch.passed) return;
  const std::unordered_set<Ino> dead = dead_temporaries(batch.range, all_steps);
  const std::vector<JournalStep> steps = without_repeats(std::move(all_steps), batch.spoiled);
  Batch message{parts_.stream, batch.id, std::exchange(unanswered_id_, batch.id),
                encode_steps(steps, batch.spoiled, dead)};
  batch.flight = {.sent = read_clock(), .steps = steps.size(), .bytes = message.steps.size()};
  probe::batch_sending(batch.id, batch.range.boundary->at);
  parts_.send(std::move(message));
}

void Pipeline::judge(const Verdict& verdict, Time round_trip) {
  // One that was sent before a rollback is no longer known.
  const auto batch = std::ranges::find(pending_, verdict.id, &Pending::id);
  if (batch == pending_.end()) return;
  if (verdict.outcome == Verdict::Outcome::skipped)
    abandon_job("the server skipped a batch for no reason");
  batch->flight.answered = read_clock();
  batch->flight.passed = batch->passed = verdict.outcome == Verdict::Outcome::passed;
  parts_.account.add(batch->flight);
  if (batch->passed) {
    batch->verdict = verdict;
    if (unanswered_id_ == verdict.id) unanswered_id_ = 0;
    return;
  }
  confirm_passed();
  fail(pending_.front(), verdict, round_trip);
  unanswered_id_ = sent_ = 0;
  for (Pending& survivor : pending_)
    survivor = {.range = survivor.range, .may_be_spoiled = false, .guesses = survivor.guesses};
  send_ready();
}

void Pipeline::confirm_passed() {
  for (; !pending_.empty() && pending_.front().passed; pending_.pop_front(), sent_--)
    confirm(pending_.front());
}

void Pipeline::confirm(const Pending& batch) {
  const std::vector<Record*> records =
      records_to_confirm(*batch.range.after, *batch.range.boundary);
  Confirmation confirmation{.append_ends = batch.verdict.append_ends};
  std::vector<pid_t> lingering;
  {
    const JobLock lock;
    for (Record* record : records) run::confirm(*record, confirmation);
    for (const Inode& inode : batch.verdict.inodes) job().overlay.confirm(inode);
    job().journal.confirmed = batch.range.boundary->at;
    job().journal.progress.notify();
    parts_.checkpoints.collect(read_clock());
    lingering = parts_.checkpoints.take_lingering(confirmation.awaits_clones);
  }
  parts_.releaser.release(batch.range, std::move(lingering));
}

void Pipeline::fail(const Pending& batch, const Verdict& verdict, Time round_trip) {
  const Time start = read_clock();
  const std::vector<JournalStep> steps = without_repeats(steps_in(batch.range), batch.spoiled);
  const JobLock lock;
  collect(job().journal.close_batch().at);
  const BatchRange unconfirmed{batch.range.after, last_boundary_};
  Blame blame = find_blame(verdict, steps, batch.spoiled, steps_in(unconfirmed));
  for (const Key fact : blame.stale_facts) contention_.note_failure(fact, start, round_trip);
  for (const JournalStep& step : blame.wrong) {
    if (!blame.stale_facts.empty() && step.guess &&
        step.process->rollback_count >= kRollbacksUntilBackOff)
      step.process->back_off_for = kBackOffFacts;
  }
  parts_.account.wrong_guesses += blame.wrong.size();
  const size_t processes = roll_back(unconfirmed, blame.wrong, parts_.cache, parts_.checkpoints);
  parts_.account.add({start, read_clock(), processes, std::move(blame.causes)});
}

uint64_t Pipeline::open_guesses() const {
  uint64_t count = 0;
  for (const Pending& batch : pending_) count += batch.guesses;
  return count;
}

}  // namespace ahead::run

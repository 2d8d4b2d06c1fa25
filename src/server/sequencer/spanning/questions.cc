// The Sequencer's answers to the sequencers of other volumes.
#include "server/sequencer/expiry.h"
#include "server/sequencer/sequencer.h"

namespace ahead::server {

std::shared_ptr<Caller> Sequencer::caller_for(const std::shared_ptr<Asker>& asker,
                                              uint64_t question, const CheckGuesses& check) {
  auto caller = std::make_shared<Caller>(Caller{.user = check.user, .session = check.session});
  caller->own_version = kNewestVersion;
  caller->current = true;
  caller->check = {asker, question, check.waiting_since};
  for (const SignedHandle& handle : check.handles) caller->handles->add(handle.ino, handle.version);
  return caller;
}

ToVolume Sequencer::answer_for(const Asker& asker, uint64_t question, Judgement judgement) const {
  judgement.verdict.clock = backdating_.now();
  return {question, asker.sent, std::move(judgement)};
}

void Sequencer::hear(const std::shared_ptr<Asker>& asker, const FromVolume& message) {
  for (const uint64_t question : message.releases) read_locks_.release(*asker, question);
  if (asker->dismissed) return;
  asker->volume = message.volume;
  asker->heard = neighbours_.now();
  asker->sent = message.sent;
  for (const auto& [id, body] : message.questions) {
    if (const auto* awaited = std::get_if<AwaitBatch>(&body)) {
      const Successor successor{asker, id, *awaited, neighbours_.now()};
      if (!tell_successor(successor)) successors_.emplace(awaited->stream, successor);
    } else if (std::holds_alternative<RecallLocks>(body)) {
      neighbours_.give_up_locks(message.volume);
      post_after(last_written(), {asker->respond, answer_for(*asker, id)});
    } else if (std::holds_alternative<Probe>(body)) {
      post_after(0, {asker->respond, answer_for(*asker, id)});
    }
  }
}

// Only the connection remembers a batch without mutations. That is enough: until the client has
// heard a batch's verdict it sends the batch again, and once it has, the successor need not ask.
std::optional<std::pair<Position, bool>> Sequencer::fate_of(const AwaitBatch& awaited) const {
  const Caller* const caller = sessions_.caller_of(awaited.uid, awaited.session);
  if (!caller || !caller->streams.contains(awaited.stream)) return std::nullopt;
  const Caller::Latest& latest = caller->streams.at(awaited.stream);
  if (latest.passed == awaited.id && latest.passed_attempt == awaited.attempt)
    return {{latest.waits_for, true}};
  if (latest.judged < std::pair(awaited.attempt, awaited.id)) return std::nullopt;
  return {{0, false}};
}

bool Sequencer::tell_successor(const Successor& successor) {
  const auto fate = fate_of(successor.awaited);
  if (!fate) return false;
  if (successor.check) return wake_(successor.check), true;
  const auto [position, has_passed] = *fate;
  ToVolume answer = answer_for(*successor.asker, successor.question);
  answer.judgement.verdict.outcome =
      has_passed ? Verdict::Outcome::passed : Verdict::Outcome::skipped;
  if (has_passed)
    answer.judgement.floor = timestamps_.floor_of(successor.awaited.uid, successor.awaited.stream);
  post_after(position, {successor.asker->respond, std::move(answer)});
  return true;
}

void Sequencer::tell_successors(StreamId stream) {
  for (auto [at, end] = successors_.equal_range(stream); at != end;)
    at = tell_successor(at->second) ? successors_.erase(at) : std::next(at);
}

Sequencer::Progress Sequencer::try_check(Caller& caller, const Batch& batch, Attempt& attempt) {
  const std::shared_ptr<Asker>& asker = caller.check.asker;
  if (asker->dismissed) return {};
  if (batch.crossing) {
    const AwaitBatch awaited{caller.user.uid, caller.session, batch.stream, batch.crossing->follows,
                             batch.attempt()};
    const auto fate = fate_of(awaited);
    if (!fate && !std::exchange(caller.check.has_waited, true)) {
      successors_.emplace(batch.stream, Successor{asker, caller.check.question, awaited,
                                                  neighbours_.now(), &caller});
      return {Progress::Kind::waiting, &caller};
    }
    if (!fate || !fate->second) {
      post_after(0, {asker->respond, answer_for(*asker, caller.check.question,
                                                {{.outcome = Verdict::Outcome::skipped}})});
      return {};
    }
    caller.waits_for = fate->first;
  }
  answer(caller, asker->respond, check_guesses(caller, batch, attempt));
  warnings_.note_judged(caller, batch);
  return {};
}

bool Sequencer::is_in_history(const LogPoint& point) const {
  return point.position <= last_written() && lineage_.point_at(point.position) == point;
}

ToClient Sequencer::check_guesses(Caller& caller, const Batch& batch, Attempt& attempt) {
  Judgement judgement{.verdict = {batch.stream, batch.id, Verdict::Outcome::passed}};
  if (!std::ranges::all_of(batch.seen, std::bind_front(&Sequencer::is_in_history, this),
                           &VolumePoint::point)) {
    judgement.verdict.outcome = Verdict::Outcome::skipped;
    judgement.unreachable = options_.volume;
  } else if (lost_a_guard(state_, caller, batch)) {
    judgement.fenced = true;
    judgement.verdict.outcome = Verdict::Outcome::failed;
  } else if (count_guarded_files(batch) > kMaxReadLocksPerUser) {
    judgement.verdict.outcome = Verdict::Outcome::failed;
    judgement.verdict.conflicts = {{0, E2BIG}};
  } else if (const Status tried = try_batch(caller, batch, judgement, attempt); !tried) {
    state_.undo();
    return Refusal{.reason = tried.error().message};
  }
  if (batch.crossing) judgement.floor = timestamps_.floor_of(caller.user.uid, batch.stream);
  add_alone(counters_.foreign_checks, 1);
  return answer_for(*caller.check.asker, caller.check.question, std::move(judgement));
}

size_t Sequencer::count_guarded_files(const Batch& batch) {
  size_t files = 0;
  for (const StreamId guard : batch.guards) files += state_.find(stream_key(guard))->locked.size();
  return files;
}

// A guard may be fenced meanwhile, but nobody else gets one of its locks before the batch is saved.
bool Sequencer::lock_facts(const Caller& caller, const Batch& batch,
                           const Transaction& transaction) {
  std::vector<FactKey> facts = transaction.facts_relied_on(transaction.guesses_checked());
  for (const StreamId guard : batch.guards)
    std::ranges::transform(state_.find(stream_key(guard))->locked, std::back_inserter(facts),
                           fact_key_of_locks);
  return read_locks_.grant(caller.check.asker, caller.check.question,
                           {caller.user.uid, std::move(facts)},
                           {caller.check.waiting_since, batch.stream});
}

void Sequencer::tick_spanning() {
  neighbours_.tick();
  read_locks_.tick();
  coordinator_.tick();
  std::erase_if(successors_, [this](const auto& item) {
    const bool is_over = neighbours_.now() - item.second.since > 2 * kNeighbourPatienceNanoseconds;
    if (is_over && item.second.check) wake_(item.second.check);
    return is_over;
  });
}

}  // namespace ahead::server

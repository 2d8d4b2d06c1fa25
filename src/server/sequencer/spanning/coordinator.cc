#include "server/sequencer/spanning/coordinator.h"

#include "wire/protocol/steps.h"

namespace ahead::server {
namespace {

// A writer is usually through after one of these. If not, it is waiting for a recall.
constexpr uint32_t kQuickRetries = 8;
constexpr Time kLongestUnusedLocks = kSecond;
// A check must fit in one message with its handles and guards, on a link that everybody shares.
// Our own clients close a batch at a tenth of this.
constexpr size_t kMostForeignStepBytes = kMaxMessageBytes / 2;

bool has_passed(const std::optional<Judgement>& answer) {
  return answer && answer->verdict.outcome == Verdict::Outcome::passed;
}

void move_to_end(auto& all, auto& more) { std::ranges::move(more, std::back_inserter(all)); }

}  // namespace

Coordinator::Waiter& Coordinator::waiter_for(const Caller& caller, const Batch& batch,
                                             Time time_of_day) {
  Waiter& waiter =
      waiters_.try_emplace({batch.stream, &caller}, Waiter{batch.id, time_of_day}).first->second;
  AHEAD_CHECK(waiter.batch == batch.id);
  if (waiter.since == 0) waiter.since = time_of_day;
  waiter.user = &users_[caller.user.uid];
  return waiter;
}

Coordinator::Admission Coordinator::admit(const Caller& caller, const Batch& batch,
                                          Time time_of_day) {
  const Crossing* const crossing = batch.crossing ? &*batch.crossing : nullptr;
  const bool follows = crossing && crossing->follows != 0;
  const bool is_dated = batch.date && batch.dated_steps > 0;
  const bool has_foreign_date = is_dated && territory_.is_another(batch.date->volume);
  const bool has_foreign_alive_at = batch.alive_at && territory_.is_another(batch.alive_at->volume);
  const bool is_known = !waiters_.empty() && waiters_.contains({batch.stream, &caller});
  if (!is_known && crossing && (follows || !crossing->guards.empty())) {
    split(caller, batch, time_of_day);
  } else if (!is_known && !has_foreign_date && !has_foreign_alive_at) {
    return {};
  }

  Waiter& waiter = waiter_for(caller, batch, time_of_day);
  if (waiter.step_bytes > kMostForeignStepBytes) return {.is_too_large = true};
  if (waiter.asked == 0) waiter.asked = neighbours_.now();
  if (has_foreign_date && !convert(waiter, *batch.date, waiter.date))
    return probe(waiter, batch.date->volume);
  if (has_foreign_alive_at && !convert(waiter, *batch.alive_at, waiter.alive_at))
    return probe(waiter, batch.alive_at->volume);
  const std::optional<Time> date =
      is_dated && !has_foreign_date ? batch.date->time : waiter.date.time;
  if (follows && !waiter.predecessor) return await_predecessor(waiter, caller, batch, date);
  if (follows && !has_passed(waiter.predecessor)) return {.is_skipped = true};
  Admission admission = check_parts(waiter, caller, date);
  admission.makes_way = waiter.refusals > 0;
  if (admission.obstacle) return admission;
  admission.date = waiter.date.time;
  admission.alive_at = waiter.alive_at.time;
  waiter.asked = 0;
  if (follows) admission.floor = waiter.predecessor->floor;
  return admission;
}

// A date that cannot be converted is refused, and the job takes another. So it is not held up by a
// volume that it has merely heard from.
bool Coordinator::convert(Waiter& waiter, Date date, Conversion& conversion) {
  if (conversion.was_tried) return true;
  if (neighbours_.knows_clock_of(date.volume)) {
    conversion.time = neighbours_.to_own_clock(date);
  } else if (neighbours_.now() - waiter.asked < kReadLockTrustNanoseconds) {
    return false;
  }
  neighbours_.forget(waiter.question);
  conversion.was_tried = true;
  return true;
}

Coordinator::Admission Coordinator::await_predecessor(Waiter& waiter, const Caller& caller,
                                                      const Batch& batch,
                                                      std::optional<Time> date) {
  const Crossing& crossing = *batch.crossing;
  if (!territory_.is_another(crossing.follows_in)) return {.is_skipped = true};
  // A job that turns to another volume has usually just looked at the one before. That one can
  // check those guesses as soon as it has judged the predecessor, which saves an exchange.
  const auto part = std::ranges::find(waiter.parts, crossing.follows_in, &Part::volume);
  const bool is_asked = waiter.question != 0 || (part != waiter.parts.end() && part->question != 0);
  // Such a check may wait for long, and must leave room for those of the batches that it follows.
  const bool has_room = waiter.user->bytes < kUserCheckBytes / 4;
  if (!is_asked && has_room && part != waiter.parts.end() && add_date(*part, date)) {
    part->batch.crossing = Crossing{.attempt = crossing.attempt, .follows = crossing.follows};
    ask_to_check(waiter, *part, caller);
  } else if (!is_asked) {
    waiter.question = neighbours_.ask(crossing.follows_in,
                                      AwaitBatch{caller.user.uid, caller.session, batch.stream,
                                                 crossing.follows, crossing.attempt},
                                      [this, &waiter](std::optional<Judgement> answer) {
                                        neighbours_.forget(waiter.question);
                                        if (answer) waiter.asked = 0;
                                        waiter.predecessor = std::move(answer);
                                        wake_(&waiter);
                                      });
  }
  // It may be in the middle of a long upload, so its volume is not to blame.
  return {.obstacle = wait_or_give_up(waiter, crossing.follows_in).obstacle,
          .is_skipped = neighbours_.now() - waiter.asked > kNeighbourPatienceNanoseconds};
}

void Coordinator::split(const Caller& caller, const Batch& batch, Time time_of_day) {
  struct Gathered {
    StepWriter writer;
    Part part;
  };
  std::map<VolumeId, Gathered> by_volume;
  bool mutates = false;
  StepReader reader(batch.steps);
  for (uint32_t index = 0;
       const Step* const step = index < kMaxBatchSteps ? reader.next() : nullptr; index++) {
    const auto* const guess = std::get_if<Guess>(step);
    mutates |= !guess;
    if (!guess || territory_.owner_of(*guess, batch, caller.user) != Territory::Owner::elsewhere)
      continue;
    Gathered& gathered = by_volume[volume_of(*guess)];
    gathered.writer.add(*guess);
    gathered.part.steps.push_back(index);
    gathered.part.batch.dated_steps += index < batch.dated_steps;
  }
  for (const auto& [volume, stream] :
       batch.crossing ? std::span(batch.crossing->guards) : std::span<const ForeignGuard>()) {
    if (territory_.is_another(volume)) by_volume[volume].part.batch.guards.push_back(stream);
  }
  for (const VolumePoint& seen : batch.seen) {
    if (const auto asked = by_volume.find(seen.volume); asked != by_volume.end())
      asked->second.part.batch.seen.push_back(seen);
  }

  Waiter& waiter = waiter_for(caller, batch, time_of_day);
  AHEAD_CHECK(waiter.parts.empty());
  waiter.mutates = mutates;
  for (auto& [volume, gathered] : by_volume) {
    Part& part = waiter.parts.emplace_back(std::move(gathered.part));
    part.volume = volume;
    std::vector<StreamId>& guards = part.batch.guards;
    std::ranges::sort(guards);
    guards.erase(std::ranges::unique(guards).begin(), guards.end());
    part.batch.stream = batch.stream;
    if (batch.succession) part.batch.succession = Succession{batch.succession->first_stream};
    part.batch.id = batch.id;
    part.batch.steps = std::move(gathered.writer).finish();
    // A hostile client's long list is not copied for each volume.
    part.batch.doubted_groups = batch.doubted_groups.size() > kMaxGroups
                                    ? std::vector{Batch::kEveryGroup}
                                    : batch.doubted_groups;
    waiter.step_bytes += part.batch.steps.size();
  }
}

Coordinator::Admission Coordinator::check_parts(Waiter& waiter, const Caller& caller,
                                                std::optional<Time> date) {
  if (waiter.parts.empty()) return {};
  for (const Part& part : waiter.parts) {
    // Its locks in one volume would hold up writers there for as long as another is down.
    if (waiter.parts.size() > 1 && !neighbours_.is_responsive(part.volume)) {
      release(waiter);
      return probe(waiter, part.volume);
    }
    if (part.answer && part.answer->unreachable)
      return {.is_skipped = true, .unreachable = part.volume};
    if (part.answer && part.answer->deferred) {
      release(waiter);
      waiter.refusals++;
      waiter.asked = neighbours_.now();
    }
  }
  if (waiter.refusals > kQuickRetries) return {.obstacle = &waiter};
  if (waiter.user->bytes > kUserCheckBytes &&
      std::ranges::all_of(waiter.parts, [](const Part& part) { return part.question == 0; }))
    return wait_for_room(waiter);

  for (Part& part : waiter.parts) {
    if (part.question != 0) continue;
    if (!add_date(part, date)) return probe(waiter, part.volume);
    ask_to_check(waiter, part, caller);
  }
  for (const Part& part : waiter.parts) {
    if (part.answer) continue;
    return neighbours_.is_responsive(part.volume) ? Admission{.obstacle = &waiter}
                                                  : wait_or_give_up(waiter, part.volume);
  }
  for (const Part& part : waiter.parts) {
    if (has_passed(part.answer) && !neighbours_.keeps_our_locks(part.volume))
      return probe(waiter, part.volume);
  }
  // A batch that changes something shows by its commit that this is still the sequencer.
  if (!waiter.mutates && confirmed_ < waiter.heard)
    return {.obstacle = unconfirmed_.emplace_back(&waiter)};
  uint32_t checked = 0;
  for (const Part& part : waiter.parts) checked += part.steps.size();
  return {.checked = checked};
}

bool Coordinator::add_date(Part& part, std::optional<Time> date) {
  if (!date || part.batch.dated_steps == 0) return true;
  if (!neighbours_.knows_clock_of(part.volume)) return false;
  part.batch.date = neighbours_.to_clock_of(part.volume, *date);
  return true;
}

void Coordinator::ask_to_check(Waiter& waiter, Part& part, const Caller& caller) {
  CheckGuesses check{caller.user, caller.session, part.batch,
                     caller.handles->in_volume(part.volume), waiter.since};
  waiter.user->bytes += part.bytes = Neighbours::bytes_of(check);
  part.question = neighbours_.ask(
      part.volume, std::move(check), [this, &waiter, &part](std::optional<Judgement> answer) {
        free_room(waiter, part);
        if (!answer) part.question = 0;
        if (std::exchange(part.batch.crossing, std::nullopt) && answer) {
          const bool is_skipped = answer->verdict.outcome == Verdict::Outcome::skipped &&
                                  !answer->deferred && !answer->unreachable;
          waiter.predecessor =
              Judgement{.verdict = {.outcome = is_skipped ? Verdict::Outcome::skipped
                                                          : Verdict::Outcome::passed},
                        .floor = answer->floor};
          waiter.asked = 0;
          wake_(&waiter);
        }
        waiter.heard = heard_;
        if (answer && waiter.locked_since == 0) waiter.locked_since = neighbours_.now();
        part.answer = std::move(answer);
        const bool is_complete =
            std::ranges::all_of(waiter.parts, [](const Part& one) { return bool(one.answer); });
        if (is_complete || !has_passed(part.answer)) wake_(&waiter);
      });
}

Coordinator::Admission Coordinator::probe(Waiter& waiter, VolumeId volume) {
  if (waiter.question == 0) {
    waiter.question = neighbours_.ask(volume, Probe{}, [this, &waiter](const auto&) {
      neighbours_.forget(waiter.question);
      wake_(&waiter);
    });
  }
  return wait_or_give_up(waiter, volume);
}

Coordinator::Admission Coordinator::wait_or_give_up(Waiter& waiter, VolumeId volume) {
  if (neighbours_.now() - waiter.asked <= kNeighbourPatienceNanoseconds)
    return {.obstacle = &waiter};
  return {.is_skipped = true, .unreachable = volume};
}

void Coordinator::release(Waiter& waiter) {
  waiter.locked_since = 0;
  for (Part& part : waiter.parts) {
    neighbours_.forget(part.question);
    free_room(waiter, part);
    part.answer.reset();
  }
}

Coordinator::Admission Coordinator::wait_for_room(Waiter& waiter) {
  std::list<Waiter*>& line = waiter.user->waiting_for_room;
  if (!waiter.place) waiter.place = line.insert(line.end(), &waiter);
  waiter.asked = 0;  // no other volume is to blame for this wait
  return {.obstacle = &waiter};
}

void Coordinator::free_room(Waiter& waiter, Part& part) {
  if (part.bytes == 0) return;
  waiter.user->bytes -= std::exchange(part.bytes, 0);
  wake_for_room(*waiter.user);
}

// Two for each that ends, since they may be smaller, or ask nothing after all.
void Coordinator::wake_for_room(User& user) {
  std::list<Waiter*>& line = user.waiting_for_room;
  for (int left = 2; left > 0 && user.bytes <= kUserCheckBytes && !line.empty(); left--) {
    line.front()->place.reset();
    wake_(line.front());
    line.pop_front();
  }
}

bool Coordinator::were_all_right(WaiterId batch) const {
  return std::ranges::all_of(waiters_.at(batch).parts,
                             [](const Part& part) { return has_passed(part.answer); });
}

void Coordinator::add_findings(WaiterId batch, Judgement& judgement) {
  std::vector<Conflict>& conflicts = judgement.verdict.conflicts;
  for (Part& part : waiters_.at(batch).parts) {
    Judgement& found = *part.answer;
    judgement.fenced |= found.fenced;
    for (Conflict conflict : found.verdict.conflicts) {
      conflict.step = conflict.step < part.steps.size() ? part.steps[conflict.step] : 0;
      conflicts.push_back(conflict);
    }
    if (found.point) judgement.foreign_points.push_back({part.volume, *found.point});
    move_to_end(judgement.facts.chunks, found.facts.chunks);
    move_to_end(judgement.facts.inodes, found.facts.inodes);
    move_to_end(judgement.facts.names, found.facts.names);
    move_to_end(judgement.facts.gone, found.facts.gone);
  }
  if (judgement.fenced) conflicts = {{0, ENOLCK}};
  // As in one volume, a date is objected to only if nothing else is wrong, and nothing is said of
  // the steps after a mutation that was refused.
  std::ranges::stable_sort(conflicts, {}, &Conflict::step);
  if (std::ranges::all_of(conflicts, &Conflict::is_about_date)) return;
  std::erase_if(conflicts, std::mem_fn(&Conflict::is_about_date));
  const auto refused =
      std::ranges::find_if(conflicts, [](const Conflict& one) { return one.error != 0; });
  if (refused != conflicts.end()) conflicts.erase(refused + 1, conflicts.end());
}

Seniority Coordinator::seniority_of(WaiterId batch, Time time_of_day) const {
  const auto found = waiters_.find(batch);
  return {found == waiters_.end() ? time_of_day : found->second.since, batch.stream};
}

void Coordinator::release_locks(WaiterId batch) {
  if (const auto found = waiters_.find(batch); found != waiters_.end()) release(found->second);
}

const void* Coordinator::rest(WaiterId batch) {
  Waiter& waiter = waiters_.at(batch);
  release(waiter);
  waiter.refusals = kQuickRetries + 1;
  return &waiter;
}

void Coordinator::finish(WaiterId batch, Position position) {
  if (waiters_.empty()) return;
  const auto found = waiters_.find(batch);
  if (found == waiters_.end()) return;
  Waiter& waiter = found->second;
  if (waiter.place) waiter.user->waiting_for_room.erase(*waiter.place);
  neighbours_.forget(waiter.question);
  for (Part& part : waiter.parts) {
    neighbours_.forget_after(part.question, position);
    free_room(waiter, part);
  }
  waiters_.erase(found);
}

void Coordinator::disconnect(const Caller& caller) {
  std::vector<WaiterId> own;
  for (const auto& [batch, waiter] : waiters_) {
    if (batch.caller != &caller) continue;
    own.push_back(batch);
    wake_(&waiter);
  }
  for (const WaiterId& batch : own) finish(batch, 0);
}

void Coordinator::note_confirmation() {
  confirmed_++;
  for (const void* const waiter : std::exchange(unconfirmed_, {})) wake_(waiter);
}

void Coordinator::tick() {
  for (auto& [uid, user] : users_) wake_for_room(user);
  for (auto& [batch, waiter] : waiters_) {
    if (waiter.locked_since != 0 && neighbours_.now() - waiter.locked_since > kLongestUnusedLocks &&
        std::ranges::all_of(waiter.parts, [](const Part& part) { return bool(part.answer); })) {
      release(waiter);
      waiter.since = 0;
      waiter.asked = 0;
      wake_(&waiter);
    }
    const bool is_resting = std::exchange(waiter.refusals, 0) > kQuickRetries;
    if (is_resting ||
        (waiter.asked != 0 && neighbours_.now() - waiter.asked > kReadLockTrustNanoseconds))
      wake_(&waiter);
  }
}

}  // namespace ahead::server

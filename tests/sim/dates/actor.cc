#include "sim/dates/actor.h"

#include "run/supervisor/batches/rechecks.h"
#include "wire/protocol/steps.h"

namespace ahead::sim {

Actor::Actor(Office& client, Trial& trial, size_t me, uint64_t first_number)
    : client_(client),
      trial_(trial),
      me_(me),
      program_(trial.programs[me]),
      first_number_(first_number),
      flips_seen_(program_.size()),
      guessed_(program_.size()) {
  send();  // an empty batch, whose verdict tells the sequencer's clock
}

void Actor::pause_then(Event next) { after(delay_of(pace_), std::move(next)); }

// This is also how it goes on after a rollback.
void Actor::begin_batch() {
  if (begin_ == program_.size()) {
    client_.end_stream(StreamId{first_number_});
    if (--trial_.running == 0) trial_.check();
    return;
  }
  if (look_under_lease()) return pause_then([this] { begin_batch(); });
  end_ = begin_, behind_end_ = 0, effect_.reset();
  date_ = sequencer_clock_.earliest(now());
  run_ahead();
}

// As in a job, a lease serves only a process that follows nothing unconfirmed.
bool Actor::look_under_lease() {
  Trial::Step& step = program_[begin_];
  if (step.is_local || !step.is_look) return false;
  const std::optional<bool> is_up =
      client_.has_under_lease(trial_.folders[step.owner], Trial::name_of(step.owner));
  if (!is_up) return false;
  count("looks under a lease");
  step.is_up = *is_up;
  begin_++;
  return true;
}

void Actor::take_look(size_t index) {
  Trial::Step& step = program_[index];
  if (step.is_local) {
    flips_seen_[index] = trial_.local_flips[step.owner];
    step.is_up = flips_seen_[index] % 2;
  } else {
    guessed_[index] = cached_[step.owner];
    step.is_up = guessed_[index] != Ino::none;
  }
}

void Actor::run_ahead() {
  if (effect_ && raises_barriers_ && !waits_) {
    behind_end_ = end_;
    behind_date_ = sequencer_clock_.earliest(now());
    return run_behind_barrier();
  }
  // A change that follows an effect goes behind a barrier, and a live look waits for it.
  const bool must_follow_effect =
      effect_ && end_ < program_.size() &&
      (!program_[end_].is_look || (program_[end_].is_live && !is_planted("live-looks-wait")));
  if (end_ == program_.size() || must_follow_effect || (waits_ && end_ > begin_)) {
    if (is_planted("dates-are-early")) date_ = sequencer_clock_.earliest(now());
    return send();
  }
  if (program_[end_].is_look) {
    take_look(end_);
  } else if (program_[end_].is_local) {
    effect_ = end_;
  }
  end_++;
  pause_then([this] { run_ahead(); });
}

// Looks, guesses and changes to the share all go into one batch, with no check.
void Actor::run_behind_barrier() {
  if (behind_end_ == program_.size()) return send();
  const Trial::Step& step = program_[behind_end_];
  if (step.is_live || (step.is_local && !step.is_look)) return send();
  if (step.is_look) take_look(behind_end_);
  behind_end_++;
  pause_then([this] { run_behind_barrier(); });
}

void Actor::send() {
  StepWriter steps;
  Batch batch{StreamId{first_number_}, ++last_id_};
  for (size_t i = begin_; i < end_; i++) {
    const Trial::Step& step = program_[i];
    if (step.is_local) continue;
    const std::string name = Trial::name_of(step.owner);
    const Ino folder = trial_.folders[step.owner];
    const Ino made = in_volume(volume_of(folder), first_number_ + 1 + i);
    if (step.is_look) {
      steps.add(Guess{Aspect::name, folder, name, uint64_t(guessed_[i])});
      if (effect_ && i > *effect_) batch.hold = run::hold_for(2 * client_.latency);
    } else if (step.is_up) {
      steps.add(Mutation{
          .verb = Verb::create, .ino = made, .folder = folder, .name = name, .mode = S_IFREG});
      if (trial_.inodes[me_].back() < made) trial_.inodes[me_].push_back(made);
    } else {
      steps.add(Mutation{.verb = Verb::remove, .folder = folder, .name = name});
    }
    batch.dated_steps++;
  }
  batch.steps = std::move(steps).finish();
  if (!waits_ && batch.dated_steps > 0 && !is_planted("dates")) batch.date = date_;
  if (batch.date && batch.date->volume != volume_of(trial_.folders[me_]))
    count("dates by another volume's clock");
  if (batch.dated_steps == 0 && last_id_ > 1) return make_effect(0);
  client_.submit(std::move(batch),
                 [this, sent = now()](const Batch&, const Result<Judgement>& judged) {
                   expect(bool(judged), "a batch was given up");
                   pause_then([this, sent, verdict = judged->verdict] { judge(verdict, sent); });
                 });
}

void Actor::judge(const Verdict& verdict, Time sent) {
  if (verdict.clock) sequencer_clock_.observe(*verdict.clock, now());
  if (verdict.outcome == Verdict::Outcome::passed)
    return make_effect(run::end_of_hold(sent, verdict));
  expect(!verdict.conflicts.empty(), "a batch failed for no reason");
  if (const Conflict& first = verdict.conflicts.front(); first.is_about_date()) {
    first.error == Conflict::kLate ? count("late batches") : count("dates that were too early");
    date_ = sequencer_clock_.earliest(now());
    const size_t dated_end = effect_.value_or(end_);
    const bool has_live_look = std::any_of(&program_[begin_], program_.data() + dated_end,
                                           [](const Trial::Step& step) { return step.is_live; });
    if (has_live_look && !is_planted("live-looks")) {
      count("live looks that were taken again");
    } else if (is_planted("repeats") || looks_still_hold(begin_, dated_end)) {
      return send();
    } else {
      count("looks that had changed");
    }
  } else {
    expect(first.error == 0, "a change was refused: ", first.error);
    count("wrong guesses");
    for (size_t i = begin_, sent_steps = 0; i < end_; i++) {
      const size_t owner = program_[i].owner;
      if (!program_[i].is_local && sent_steps++ == first.step)
        cached_[owner] = one_of(trial_.inodes[owner]);
    }
  }
  begin_batch();
}

// A check that fails sends the actor back to just after its effect, and so does one whose hold has
// run out, where a real job would ask again.
void Actor::make_effect(Time held_until) {
  begin_ = end_;
  if (effect_) {
    trial_.local_flips[me_]++;
    const size_t next = *effect_ + 1;
    const bool has_guesses = std::any_of(program_.begin() + next, program_.begin() + end_,
                                         [](const Trial::Step& step) { return !step.is_local; });
    const bool has_lapsed = has_guesses && now() >= held_until && !is_planted("holds");
    if (has_guesses) has_lapsed ? count("holds that ran out") : count("holds relied on");
    if (has_lapsed || (!looks_still_hold(next, end_) && !is_planted("checks"))) begin_ = next;
  }
  if (const size_t behind_end = std::exchange(behind_end_, 0); behind_end > end_) {
    count("batches behind a barrier");
    if (is_planted("barriers") || looks_still_hold(end_, behind_end)) {
      end_ = behind_end, date_ = behind_date_, effect_.reset();
      return send();
    }
  }
  begin_batch();
}

bool Actor::looks_still_hold(size_t from, size_t to) const {
  for (size_t i = from; i < to; i++) {
    const Trial::Step& step = program_[i];
    if (step.is_local && !step.is_live && flips_seen_[i] != trial_.local_flips[step.owner])
      return false;
  }
  return true;
}

}  // namespace ahead::sim

#include "run/supervisor/batches/warnings.h"

#include "run/supervisor/batches/dates.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

constexpr Time kAlertLasts = 10 * kSecond, kFadeEvery = 4 * kSecond;
constexpr uint64_t kBirthsOfABuild = 64;
// The hot facts are chosen again after gaps that double from the first of these to the second.
constexpr Time kShortestAskGap = 10 * kMillisecond, kLongestAskGap = 2 * kSecond;
// The warnings of several writers can overlap without end.
constexpr Time kLongestPause = kSecond;

StreamId stream() { return StreamId{job().settings.stream}; }

}  // namespace

void Warnings::alert(Time now) {
  if (alert_until_ == 0) next_ask_ = now, ask_gap_ = kShortestAskGap, next_fade_ = now + kFadeEvery;
  alert_until_ = now + kAlertLasts;
}

void Warnings::give_way(Key fact, Time now) {
  alert(now);
  if (std::exchange(gives_way_until_, now + kAlertLasts) == 0) contest_asked_facts();
  job().warned.add_contested(fact);
}

// Not names or modes. make guesses those on the way to each target, just after it has printed a
// line.
void Warnings::contest_asked_facts() {
  for (const Subject& fact : asked_) {
    if (fact.aspect == Aspect::attributes || fact.aspect == Aspect::content)
      job().warned.add_contested(key_of(fact.ino, fact.aspect));
  }
}

void Warnings::note_steps(const std::vector<JournalStep>& steps, uint64_t births) {
  if (births >= births_at_alert_ + kBirthsOfABuild) births_at_alert_ = births, alert(read_clock());
  if (alert_until_ == 0) return;
  hot_.count(steps);
  const Time now = read_clock();
  if (now < next_ask_) return;
  ask(hot_.choose());
  next_ask_ = now + ask_gap_;
  ask_gap_ = std::min(2 * ask_gap_, kLongestAskGap);
}

void Warnings::ask(std::vector<Subject> facts) {
  if (facts == asked_) return;
  asked_ = facts;
  send_(AskWarnings{stream(), std::move(facts)});
  if (!is_giving_way()) return;
  const JobLock lock;
  contest_asked_facts();
}

void Warnings::start_over() {
  while (!open_.empty()) hear(WarningEnd{.warning = open_.begin()->first, .came_true = false});
  unmarked_.clear();
  asked_.clear();
}

void Warnings::cool(Time now) {
  std::erase_if(ended_, [](const Foretelling& one) { return one.end < job().journal.confirmed; });
  if (is_giving_way() && now >= gives_way_until_) {
    gives_way_until_ = 0;
    const JobLock lock;
    job().warned.stop_giving_way();
  }
  if (alert_until_ == 0) return;
  if (now >= alert_until_) {
    alert_until_ = 0;
    hot_ = {};
    ask({});
  } else if (now >= next_fade_) {
    next_fade_ = now + kFadeEvery;
    hot_.fade();
  }
}

void Warnings::hear(const Warning& warning) {
  const Time now = read_clock();
  alert(now);
  const JobLock lock;
  WarnedFacts& warned = job().warned;
  Open& open = open_[warning.id] = {job().journal.tick()};
  unmarked_[warning.id] = open.at;
  for (const Subject& fact : warning.facts) {
    const Key key = key_of(Guess{fact.aspect, fact.ino, fact.name});
    give_way(key, now);
    const auto folder = std::ranges::find(warning.foretold, fact.ino, &Inode::ino);
    WarnedFacts::Foretold* const slot = warned.find_foretold(Ino::none);
    if (fact.aspect == Aspect::attributes && folder != warning.foretold.end() && slot &&
        !warned.find_foretold(fact.ino) && now >= foretells_from_) {
      *slot = {.warning = open.at, .folder = *folder};
    } else {
      open.paused.push_back(key);
    }
  }
  publish(now);
  job().journal.ask_to_close_batch(Journal::Urgency::urgent);
}

void Warnings::hear(const WarningEnd& end) {
  const auto open = open_.extract(end.warning);
  if (!open) return;
  if (end.clock) Dates::observe(*end.clock);
  const JobLock lock;
  // A name's new value would make a batch late whose date is from before the change.
  if (!open.mapped().paused.empty()) job().journal.close_batch_that_holds(job().journal.tail());
  for (WarnedFacts::Foretold& slot : job().warned.foretold()) {
    if (slot.warning != open.mapped().at) continue;
    if (slot.first_use != 0) {
      const Guess guess{.aspect = Aspect::attributes,
                        .ino = slot.folder.ino,
                        .value = version_of(slot.folder, Aspect::attributes)};
      ended_.push_back({slot.first_use, job().journal.tick(), guess, end.came_true});
      job().looks.redatings++;  // a look that is under way might escape being repeated
    }
    slot = {};
  }
  publish(read_clock());
  job().journal.progress.notify();
}

void Warnings::publish(Time now) {
  std::vector<Key> paused;
  for (const auto& [id, open] : open_)
    paused.insert(paused.end(), open.paused.begin(), open.paused.end());
  pausing_since_ = paused.empty() ? 0 : pausing_since_ ?: now;
  if (now - pausing_since_ > kLongestPause) paused.clear();
  job().warned.set_paused(paused);
}

void Warnings::send_marks(Position sent_through, uint64_t unanswered) {
  std::erase_if(unmarked_, [&](const auto& warning) {
    if (warning.second > sent_through) return false;
    send_(Mark{stream(), warning.first, unanswered});
    return true;
  });
}

bool Warnings::holds_back(const BatchRange& batch) const {
  if (open_.empty()) return false;
  const JobLock lock;
  return std::ranges::any_of(job().warned.foretold(), [&](const WarnedFacts::Foretold& slot) {
    return slot.first_use != 0 && slot.first_use < batch.boundary->at;
  });
}

void Warnings::find_wrong(const BatchRange& batch, Blame& blame) {
  bool has_early_looks = false;
  for (const Foretelling& one : ended_) {
    if (one.first_use > batch.boundary->at || one.end < batch.after->at) continue;
    has_early_looks = true;
    if (one.came_true) continue;
    const std::vector<JournalStep> steps = steps_in(batch);
    for (const JournalStep& step : steps) {
      if (!step.guess || step.at >= one.end || step.guess->guess() != one.guess) continue;
      if (blame.wrong.empty())
        blame.add_cause({name_of(step, steps), "did not change as foretold"});
      blame.wrong.push_back(step);
    }
  }
  if (!has_early_looks) return;
  LookRepeater repeater;
  {
    const JobLock lock;
    repeater.take_dated(batch.after->at, batch.boundary->at);
  }
  repeater.blame_changed(blame);
  // Pausing is never undone, so the job makes progress even if it reads a local file that grows.
  if (!blame.wrong.empty()) foretells_from_ = read_clock() + kAlertLasts;
}

}  // namespace ahead::run

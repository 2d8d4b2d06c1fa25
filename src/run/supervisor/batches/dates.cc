#include "run/supervisor/batches/dates.h"

#include <unordered_set>

#include "run/supervisor/dying_processes.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

// Each try takes a round trip. A colleague who polls once a second spoils three in a row once in a
// thousand times, and one who polls without a pause spoils them all.
constexpr int kTriesWhileLate = 3;
// A new sequencer knows of every read once its predecessor's leases have run out.
constexpr Time kLongestTooEarly = 5 * kSecond;
// A longer gap between two tries was an outage, during which nobody refused anything.
constexpr Time kLongestTry = 250 * kMillisecond;
constexpr int kMostDoublings = 5;
// Behind a backlog on a narrow link a try takes as long as its upload, so anybody's look makes it
// late, and each new try sends all the content again. One such try may have been an outage.
constexpr int kLongTriesWhileLate = 2;
constexpr Time kShortestPause = 2 * kSecond;

bool has_running_or_killed_processes() REQUIRES_JOB_LOCK {
  if (job().first_process && job().first_process->state == Process::State::running) return true;
  bool any = false;
  job().processes.for_each([&](const Process& process) REQUIRES_JOB_LOCK {
    any |= process.state == Process::State::running || killers_of(process) != 0;
  });
  return any;
}

}  // namespace

std::vector<KnownVersion> known_versions(const std::vector<JournalStep>& steps) {
  std::vector<KnownVersion> known;
  for (uint32_t step = 0; step < steps.size(); step++) {
    const Change* const change = steps[step].change;
    // A version may have been counted on from a change that has been undone since.
    if (!change || change->at <= job().journal.last_rollback) continue;
    for (int i = 0; i < change->plan.touch_count; i++) {
      if (const Version version = change->versions_before[i])
        known.push_back({step, change->plan.touches[i].ino, version});
    }
  }
  std::ranges::sort(known);
  return known;
}

void Dates::start(std::optional<Date> clock) {
  Looks& looks = job().looks;
  looks.sequencer_clock.observe(clock.value_or(Date{}), read_clock());
  looks.dates_batches = clock.has_value();
  looks.undated_through = clock ? 0 : UINT64_MAX;
}

void Dates::observe(Date clock) {
  const JobLock lock;
  job().looks.sequencer_clock.observe(clock, read_clock());
}

// So the `touch done` at the end of a job is never late, however many machines are waiting for it.
Position Dates::last_to_need_date() {
  const JobLock lock;
  return has_running_or_killed_processes() ? UINT64_MAX : job().looks.last_look.load();
}

// True if no look has followed the late steps. Those that follow from now on are checked.
bool Dates::may_go_without(Position first_late, Remedy& remedy) {
  Looks& looks = job().looks;
  if (looks.last_look >= first_late) return false;
  const JobLock lock;
  looks.undated_through = std::max(looks.undated_through.load(), job().journal.close_batch().at);
  const Position last_look = looks.last_look;
  if (last_look >= first_late) return false;
  remedy.dated_through = last_look;
  looks.redatings++;
  return true;
}

// The steps that no further date is likely to get through.
std::vector<JournalStep> Dates::find_hopeless(const Verdict& verdict,
                                              const std::vector<JournalStep>& steps, Time now,
                                              bool is_link_narrow) {
  std::unordered_set<const Process*> late;
  std::vector<JournalStep> hopeless;
  for (const Conflict& conflict : verdict.conflicts) {
    if (conflict.error == Conflict::kTooEarly) continue;
    const JournalStep& step = steps[conflict.step];
    const int tries = times_late_[step.process] += late.insert(step.process).second;
    if (tries >= kTriesWhileLate || is_link_narrow) hopeless.push_back(step);
  }
  return late.empty() && has_been_too_early_for_long(verdict, now) ? steps : hopeless;
}

bool Dates::has_been_too_early_for_long(const Verdict& verdict, Time now) {
  const Date clock = verdict.clock.value_or(Date{});
  auto& [known, last, total] = too_early_;
  const bool is_same = last != 0 && clock.volume == known.volume && clock.epoch == known.epoch;
  too_early_ = {clock, now, is_same ? total + std::min(now - last, kLongestTry) : 0};
  return total > kLongestTooEarly;
}

void Dates::stop_dating(Time now, Time round_trip) {
  if (now < paused_until_) return;
  paused_until_ =
      now + (std::max(kShortestPause, 16 * round_trip) << std::min(pauses_++, kMostDoublings));
  job().looks.dates_batches = false;
  job().looks.undated_through = UINT64_MAX;
}

void Dates::note_narrow_link(Time now, Time round_trip) {
  is_link_narrow_ = true;
  stop_dating(now, round_trip);
}

void Dates::cool(Time now, bool is_behind) {
  Looks& looks = job().looks;
  if (is_link_narrow_ || long_late_tries_ > 0) {
    if (is_behind && is_link_narrow_) paused_until_ = std::max(paused_until_, now + kShortestPause);
    if (!is_behind && now >= paused_until_) is_link_narrow_ = false, long_late_tries_ = 0;
  }
  if (looks.dates_batches || now < paused_until_) return;
  const JobLock lock;
  if (looks.sequencer_clock.earliest(now).epoch == 0) return;
  looks.undated_through = job().journal.close_batch().at;
  looks.dates_batches = true;
  job().journal.ask_to_close_batch(Journal::Urgency::due);  // which has that batch sent
}

Dates::Remedy Dates::find_remedy(const Verdict& verdict, const std::vector<JournalStep>& steps,
                                 bool was_long_upload, Time round_trip) {
  for (const Conflict& conflict : verdict.conflicts) {
    if (conflict.step >= steps.size())
      abandon_job("the server objects to a step that was not sent");
  }
  Remedy remedy;
  if (!verdict.was_overtaken() && may_go_without(steps[verdict.conflicts.front().step].at, remedy))
    return remedy;

  const Time now = read_clock();
  const bool is_link_narrow = verdict.conflicts.front().error != Conflict::kTooEarly &&
                              was_long_upload && ++long_late_tries_ >= kLongTriesWhileLate;
  is_link_narrow_ |= is_link_narrow;
  if (const auto hopeless = find_hopeless(verdict, steps, now, is_link_narrow); !hopeless.empty()) {
    {
      const JobLock lock;
      stop_dating(now, round_trip);
    }
    for (const JournalStep& step : hopeless) {
      if (!step.change || !step.change->is_undated) remedy.blame.wrong.push_back(step);
    }
    remedy.goes_unguarded = verdict.was_overtaken() && remedy.blame.wrong.empty();
    remedy.blame.causes.push_back(
        {name_of(hopeless.front(), steps), is_link_narrow ? "was looked at during a long upload"
                                                          : "is being watched without a pause"});
  }

  LookRepeater repeater;
  {
    const JobLock lock;
    remedy.date = job().looks.sequencer_clock.earliest(read_clock());
    job().looks.redatings++;
    repeater.take_dated(job().journal.confirmed, UINT64_MAX);
  }
  repeater.blame_changed(remedy.blame);
  return remedy;
}

}  // namespace ahead::run

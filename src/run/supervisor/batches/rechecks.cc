#include "run/supervisor/batches/rechecks.h"

#include <unordered_map>

#include "run/supervisor/start/region.h"

namespace ahead::run {

bool settle_guess_checks(const BatchRange& range, Position made) {
  if (range.boundary->as<Boundary>()->last_effect <= range.after->at) return false;
  bool any = false;
  for_each_record(*range.after, *range.boundary, [&](Record& record) {
    Output* const check = record.as<Output>();
    if (!check || check->guesses_follow == 0) return;
    if (check->guesses_follow <= made) check->guesses_follow = 0;
    any |= check->guesses_follow != 0;
  });
  return any;
}

std::vector<JournalStep> checked_guesses(const BatchRange& range, Position from) {
  std::unordered_map<const Process*, Position> first_checks;
  for_each_record(*range.after, *range.boundary, [&](Record& record) {
    const Output* const output = record.as<Output>();
    if (output && output->guesses_follow && record.at >= from)
      first_checks.emplace(record.process, record.at);
  });
  std::vector<JournalStep> steps = steps_in(range);
  std::erase_if(steps, [&](const JournalStep& step) {
    const auto first = first_checks.find(step.process);
    return !step.guess || first == first_checks.end() || step.at < first->second;
  });
  return steps;
}

Recheck::Recheck(const BatchRange& own_batch, Record& last, Output& check)
    : check_(check), covered_{own_batch.after, &last} {
  std::vector<JournalStep> steps = checked_guesses(covered_, check.at);
  const auto is_own = [&](const JournalStep& step) {
    return step.process == check.process && step.at < own_batch.boundary->at;
  };
  std::ranges::stable_partition(steps, is_own);
  steps = without_repeats(std::move(steps), nullptr);
  own_steps_ = std::ranges::count_if(steps, is_own);
  if (own_steps_ > 0) steps_ = encode_steps(steps, nullptr, {}, false);
}

bool Recheck::is_failed_by(const Verdict& verdict) const {
  if (verdict.outcome == Verdict::Outcome::passed) return false;
  // A refusal of the whole batch says nothing of the steps that it does not name.
  return verdict.conflicts.empty() ||
         std::ranges::any_of(verdict.conflicts, [&](const Conflict& one) {
           return one.step < own_steps_ || one.error != 0;
         });
}

void Recheck::settle(const Verdict& verdict) {
  check_.guesses_follow = 0;
  if (verdict.outcome != Verdict::Outcome::passed) return;
  for_each_record(*covered_.after, *covered_.boundary, [&](Record& record) {
    Output* const later = record.as<Output>();
    if (later && record.at > check_.at && later->guesses_follow < check_.at)
      later->guesses_follow = 0;
  });
}

}  // namespace ahead::run

#include "run/supervisor/batches/contention.h"

namespace ahead::run {

void Contention::note_failure(Key key, Time now, Time round_trip) {
  // It stays contended for twice as long each time, so that a process that reads it only at the end
  // of a long stretch of work also gets through.
  constexpr int kMostDoublings = 6;
  Fact& fact = facts_[key];
  const bool is_contended = ++fact.failures >= kFailuresInARow;
  const Time period = std::max(500 * kMillisecond, 8 * round_trip)
                      << std::clamp(fact.failures + 1 - kFailuresInARow, 0, kMostDoublings);
  if (is_contended) {
    fact.contended_until = now + period;
    job().contended.add(key);
  }
  fact.remembered_until =
      std::max(now, fact.contended_until) + (is_contended ? 8 * period : period);
}

void Contention::keep_contended(Key key, Time now) {
  Fact& fact = facts_[key];
  if (fact.contended_until == 0) job().contended.add(key);
  fact.contended_until = std::max(fact.contended_until, now + kSecond);
  fact.remembered_until = std::max(fact.remembered_until, fact.contended_until);
}

void Contention::note_pass(Key key) {
  const auto fact = facts_.find(key);
  if (fact != facts_.end() && fact->second.contended_until == 0) facts_.erase(fact);
}

void Contention::note_pass(const BatchRange& batch) {
  if (facts_.empty()) return;
  for (const JournalStep& step : steps_in(batch)) {
    if (step.guess) note_pass(key_of(step.guess->guess()));
  }
}

void Contention::cool(Time now) {
  for (auto& [key, fact] : facts_) {
    if (fact.contended_until != 0 && fact.contended_until < now) {
      job().contended.remove(key);
      fact.contended_until = 0;
    }
  }
  std::erase_if(facts_, [&](const auto& entry) { return entry.second.remembered_until < now; });
}

}  // namespace ahead::run

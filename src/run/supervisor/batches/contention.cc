#include "run/supervisor/batches/contention.h"

namespace ahead::run {

void Contention::note_failure(Key key, Time now, Time round_trip) {
  // It stays contended for twice as long each time, so that a process that reads it only at the end
  // of a long stretch of work also gets through.
  constexpr int kMostDoublings = 6;
  Fact& fact = facts_[key];
  const Time period = std::max(500 * kMillisecond, 8 * round_trip)
                      << std::min(fact.failures, kMostDoublings);
  if (++fact.failures > 1) {
    fact.contended_until = now + period;
    job().contended.add(key);
  }
  fact.remembered_until =
      std::max(now, fact.contended_until) + (fact.failures > 1 ? 8 * period : period);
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

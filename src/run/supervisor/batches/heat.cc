#include "run/supervisor/batches/heat.h"

namespace ahead::run {

void Heat::note_failure(Key key, Time now, Time round_trip) {
  // It stays hot for twice as long each time, so that a process that reads it only at the end of a
  // long stretch of work also gets through.
  constexpr int kMostDoublings = 6;
  Fact& fact = facts_[key];
  const Time period = std::max(500 * kMillisecond, 8 * round_trip)
                      << std::min(fact.failures, kMostDoublings);
  if (++fact.failures > 1) {
    fact.hot_until = now + period;
    job().hot.add(key);
  }
  fact.remembered_until = std::max(now, fact.hot_until) + (fact.failures > 1 ? 8 * period : period);
}

void Heat::cool(Time now) {
  for (auto& [key, fact] : facts_) {
    if (fact.hot_until != 0 && fact.hot_until < now) {
      job().hot.remove(key);
      fact.hot_until = 0;
    }
  }
  std::erase_if(facts_, [&](const auto& entry) { return entry.second.remembered_until < now; });
}

}  // namespace ahead::run

#pragma once

#include <atomic>
#include <cstdint>

namespace ahead {

// What a server has done since it started. server/monitor.cc says what each means.
struct Counters {
  using Count = std::atomic<uint64_t>;

  Count batches_passed{}, batches_failed{}, batches_skipped{}, batches_repeated{};
  Count guesses_confirmed{}, mutations_confirmed{}, objections{};
  Count requests{}, reply_bytes{};
  Count changes_sent{}, changes_dropped{};
  Count sequencer_busy_nanoseconds{}, apply_nanoseconds{};
  Count connections{}, unanswered_bytes{};  // these two fall as well
};

}  // namespace ahead

// Checkpoints of processes that have gigabytes, as simulators and JVMs do.
//
// A small process's checkpoint is charged as if every page had been copied, which needs no watching
// but would bar a large one outright. So a large one is *metered*: it is charged for its page
// tables, and the supervisor adds what the process is seen to copy or free. At the cap the process
// is stopped until it is committed, whether it makes calls or not.
//
// Such a fork takes about as long as a round trip, and the faults after it may take far longer. So
// the process measures both. It first waits at each guess, and forks only once its guesses come
// thick enough to pay. Batches then stay open for longer, so that each fork serves for longer: see
// policy/cuts.h, and journal/beyond-checkpoints.md for the figures.
#pragma once

#include <algorithm>

#include "run/state/sys.h"

namespace ahead::run {

inline constexpr uint64_t kLeastMeteredBytes = 256 * kMiB;

// Under a small cap, what is copied between two readings of the meter would be too much.
constexpr bool is_metered(uint64_t bytes, uint64_t max_undo) {
  return max_undo >= kLeastMeteredBytes && bytes > std::max(kLeastMeteredBytes, max_undo / 8);
}

constexpr uint64_t page_table_bytes(uint64_t bytes) { return bytes / 256; }

// What a process knows of its last large checkpoint, and of what it has done since.
struct ForkHistory {
  // What the faults since the last fork have taken. Each page that the process stores to faults
  // once, which takes from under 1 µs to over 5 in a virtual machine. The process's other calls
  // count as system time too, hence the bound.
  constexpr Time copying_time(uint64_t bytes, uint64_t faults_now, Time system_time_now) const {
    constexpr Time kSlowestFault = 8 * kMicrosecond;
    const auto copied = static_cast<Time>(std::min(faults_now - faults, bytes / kPage));
    return fork_time ? std::clamp<Time>(system_time_now - system_time - fork_time, 0,
                                        copied * kSlowestFault)
                     : 0;
  }
  // Before the first fork, it is taken that every page will be copied, and quickly.
  constexpr Time next_cost(uint64_t bytes, Time copying) const {
    return fork_time ? fork_time + copying : static_cast<Time>(bytes / kPage) * kMicrosecond;
  }

  // A call makes about three guesses, and without a checkpoint waits a round trip for them.
  constexpr bool fork_pays(uint64_t bytes, Time copying, uint64_t guesses_now,
                           Time round_trip) const {
    constexpr Time kFirstTryPerGiB = 30 * kMillisecond;
    const Time cost =
        fork_time ? fork_time + copying : static_cast<Time>(bytes * kFirstTryPerGiB / kGiB);
    const auto round_trips = static_cast<Time>(1 + std::max(waits, (guesses_now - guesses) / 3));
    return round_trips * round_trip >= cost << (waits > 0 ? fruitless_forks : 0);
  }

  constexpr void note_fork(uint64_t faults_now, Time system_time_now, uint64_t guesses_now) {
    constexpr int kMostDoublings = 3;
    const bool last_has_paid = waits == 0 || fork_time == 0;
    fruitless_forks = last_has_paid ? 0 : std::min(fruitless_forks + 1, kMostDoublings);
    faults = faults_now, system_time = system_time_now, guesses = guesses_now, waits = 0;
  }

  Time fork_time = 0;  // of the processor, or 0 if there has been none
  uint64_t faults = 0;
  Time system_time = 0;
  int fruitless_forks = 0;  // in a row, after each of which waiting was the better choice
  uint64_t guesses = 0;     // then, or at the end of the last lull in guessing
  uint64_t waits = 0;       // since then. Hearing from a child takes one, though it is no guess.
  Time last_asked = 0;
};

}  // namespace ahead::run

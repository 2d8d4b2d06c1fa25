// Checkpoints of processes that have gigabytes, as simulators and JVMs do.
//
// A small process's checkpoint is charged as if every page had been copied, which needs no watching
// but would bar a large one outright. So a large one is *metered*: it is charged for its page
// tables, and the supervisor adds what the process is seen to copy or free. At the cap the process
// is stopped until it is committed, whether it makes calls or not.
//
// Such a fork takes about as long as a round trip, and the faults after it may take far longer. So
// the process first waits at each guess, and forks only once its guesses come thick enough to pay.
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
  // A call makes about three guesses, and without a checkpoint waits a round trip for them.
  constexpr bool fork_pays(uint64_t bytes, uint64_t faults_now, uint64_t guesses_now,
                           Time round_trip) const {
    constexpr Time kForkPerGiB = 15 * kMillisecond, kFault = kMicrosecond;
    const Time fork = fork_time ?: static_cast<Time>(bytes * kForkPerGiB / kGiB);
    // Each page that the process stores to faults once after a fork.
    const Time refaults = fork_time ? std::min(faults_now - faults, bytes / kPage) * kFault : fork;
    return static_cast<Time>(1 + std::max(waits, (guesses_now - guesses) / 3)) * round_trip >=
           fork + refaults;
  }

  Time fork_time = 0;  // of the processor, or 0 if there has been none
  uint64_t faults = 0;
  uint64_t guesses = 0;  // then, or at the end of the last lull in guessing
  uint64_t waits = 0;    // since then. Hearing from a child takes one, though it is no guess.
  Time last_asked = 0;
};

}  // namespace ahead::run

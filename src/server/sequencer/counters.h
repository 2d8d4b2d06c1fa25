#pragma once

#include <atomic>
#include <cstdint>

namespace ahead::server {

// What a server has done since it started. server/frontend/monitor.cc says what each means.
struct Counters {
  using Count = std::atomic<uint64_t>;

  Count batches_passed{}, batches_failed{}, batches_skipped{}, batches_repeated{};
  Count guesses_confirmed{}, guesses_stamped{}, mutations_confirmed{}, conflicts{};
  Count content_jobs{}, content_waits{};
  Count foreign_checks{}, read_lock_waits{};
  Count lease_renewals{}, leases_recalled{}, recalls_unanswered{}, batches_held_by_leases{};
  Count warnings_sent{}, warnings_unanswered{}, warnings_spared{};
  Count batches_held_by_warnings{}, warning_nanoseconds{};
  Count leased_folders{}, jobs_asking_for_warnings{};  // these fall as well
  alignas(64) Count requests{}, reply_bytes{};
  Count changes_sent{}, changes_dropped{};
  Count sequencer_busy_nanoseconds{}, apply_nanoseconds{};
  Count connections{}, unanswered_bytes{};  // these two fall as well
};

// For a count that only one thread changes: a locked addition would wait for all earlier writes.
inline void add_alone(Counters::Count& count, uint64_t more) {
  count.store(count.load(std::memory_order_relaxed) + more, std::memory_order_relaxed);
}

}  // namespace ahead::server

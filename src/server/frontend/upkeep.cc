#include "server/frontend/upkeep.h"

#include "base/audit_log.h"
#include "base/log.h"
#include "base/program.h"
#include "base/units.h"
#include "server/frontend/last_done.h"
#include "server/frontend/removals.h"
#include "server/store/collection.h"
#include "server/store/scrub.h"
#include "server/store/sweep.h"

namespace ahead::server {

using namespace std::chrono_literals;

constexpr int kMostPeriods = 144;  // between sweeps, and between scrubs

namespace {

// Reads the packs in which readers have met damage. Finding their chunks takes a pass over every
// place, so it says when to come again: a failing disk gets a tenth of the time.
Clock::time_point repair(Store& store, const std::atomic<bool>& stop) {
  constexpr double kBytesPerSecond = 256 * kMiB;
  const Clock::time_point began = Clock::now();
  const std::set<PackId> damaged = store.packs().take_damaged();
  if (!damaged.empty() && scrub(store, kBytesPerSecond, stop, damaged) && store.flush())
    log_info("checked the rest of ", damaged.size(), " damaged packs");
  return began + 10 * (Clock::now() - began);
}

}  // namespace

Upkeep::Upkeep(Store& store, Release release, std::chrono::nanoseconds sweep_every)
    : flusher_([this, &store, release = std::move(release)] { keep_flushing(store, release); }),
      sweeper_([this, &store, sweep_every] { keep_sweeping(store, sweep_every); }),
      scrubber_([this, &store, sweep_every] { keep_scrubbing(store, sweep_every); }) {}

Upkeep::~Upkeep() {
  std::lock_guard lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
}

bool Upkeep::rest(std::chrono::nanoseconds time) {
  std::unique_lock lock(mutex_);
  return !changed_.wait_for(lock, time, [this] { return stopping_.load(); });
}

bool Upkeep::settle(Position applied) {
  to_settle_ = applied;
  return scrubbed_for_ == applied;
}

void Upkeep::keep_flushing(Store& store, const Release& release) {
  uint64_t flushed_bytes = 0, revocations = 0;
  Clock::time_point trimmed_by;
  for (Clock::time_point flushed = Clock::now(); rest(100ms);) {
    audit_log().report_omissions();
    store.budget_compactions();
    const uint64_t waiting = store.bytes_applied() - flushed_bytes;
    if (waiting > 256 * kKiB) trimmed_by = Clock::now() + 2s;
    has_flushed_ = Clock::now() > trimmed_by;
    // A new founding goes on from a store without its log, and must not let that user in again.
    const uint64_t revoked = store.revocations_applied();
    const bool is_due =
        waiting >= kFlushAfterBytes || (waiting > 0 && Clock::now() >= flushed + 10s);
    if (std::exchange(revocations, revoked) == revoked && !is_due) continue;
    flushed_bytes += waiting;
    flushed = Clock::now();
    const auto durable = store.flush();
    if (!durable) return;
    release(*durable);
  }
}

// A sweep reads every inode, so it waits until enough has been written to pay for that, or until a
// long while has passed, or the disk is filling.
bool SweepSigns::call_for_a_sweep() const {
  constexpr uint64_t kLeastUrgentBytes = 32 * kMiB;
  // All that was written may be garbage, and the next period may be too late.
  const uint64_t room = free - std::min(free, kDiskReserveBytes);
  if (written > std::max(room / 4, kLeastUrgentBytes)) return true;
  const bool pays = written > held / 4 || (written > 0 && held < kGiB);
  return periods >= (pays || room < held / 4 || room == 0 ? 1 : kMostPeriods);
}

void Upkeep::keep_sweeping(Store& store, std::chrono::nanoseconds every) {
  run_in_background("sweeper");
  uint64_t swept_bytes = 0;
  Position settled = 0;
  bool has_looked_for_old_content = false, is_migrating = false, had_retired_packs = false;
  LastDone last(store, "swept");
  Removals removals(store, every, stopping_);
  Clock::time_point strays_due, repair_due;
  for (const Clock::time_point began = Clock::now(); rest(std::min<Clock::duration>(every, 1s));) {
    had_retired_packs |= store.packs().retired_bytes() > 0;
    if (const Status tidied = store.tidy(); !tidied) log_warning(tidied.error().message);
    // A collection may have stopped short, for want of the room that those held.
    const bool has_new_room =
        store.packs().retired_bytes() == 0 && std::exchange(had_retired_packs, false);
    if (has_new_room || (store.packs().has_strays() && Clock::now() >= strays_due)) {
      if (!collect_packs(store, stopping_) && !store.latest().sound()) return;
      if (store.packs().has_strays()) strays_due = Clock::now() + every;
    }
    if (Clock::now() >= repair_due) repair_due = repair(store, stopping_);
    if (is_migrating) {
      const Result<bool> has_more = migrate_to_packs(store, 1min, stopping_);
      if (!has_more && !stopping_) log_warning("cannot migrate: ", has_more.error().message);
      is_migrating = has_more && *has_more;
    }
    const bool migrates = store.uses_packs() && !std::exchange(has_looked_for_old_content, true) &&
                          store.flush() && has_chunks_to_migrate(store, stopping_);
    const uint64_t stored = store.bytes_stored();
    const Position to_settle = to_settle_;
    const bool settles = to_settle != settled;
    const bool has_just_begun = Clock::now() - began < every && !settles;
    const SweepSigns signs{
        .periods =
            has_just_begun ? 0 : std::max<int64_t>(last.age() / std::max(every, 1ns), settles),
        .written = stored - swept_bytes + (has_just_begun ? 0 : last.bytes_grown()),
        .held = store.chunk_bytes(),
        .free = store.space().free_bytes};
    // One lost chunk must not end a server right after each start, before its file can be removed.
    const bool is_due = signs.call_for_a_sweep() || (signs.periods > 0 && store.has_suspects());
    if (!is_due && !migrates && !removals.call_for_a_sweep(settles)) {
      settled = to_settle;
      if (!is_migrating && !had_retired_packs) swept_for_ = settled;
      continue;
    }

    removals.begin_sweep();
    const AtLoss at_loss = is_due ? AtLoss::report_damage : AtLoss::only_give_up;
    auto swept = sweep(store, stopping_, at_loss);
    while (!swept && swept.error().code == EAGAIN && rest(10ms))
      swept = sweep(store, stopping_, at_loss);
    removals.end_sweep(bool(swept));
    if (!swept && store.latest().sound() && !stopping_) {
      log_warning("cannot sweep: ", swept.error().message);
      if (is_due) rest(every);
      continue;
    }
    if (!swept) return;
    log_info("swept ", format_size(swept->dead_bytes), " of dead chunks, and kept ",
             format_size(swept->live_bytes));
    swept_bytes = stored;
    settled = to_settle;
    last.note();
    is_migrating |= migrates || swept->has_chunks_to_migrate;
    sweeps_++;
  }
}

// A small store is read through after each sweep. A large one is read once a day, with the default
// period, and slowly enough to take half of that.
void Upkeep::keep_scrubbing(Store& store, std::chrono::nanoseconds every) {
  constexpr double kLeastBytesPerSecond = 64 * kMiB;
  run_in_background("scrubber");
  const auto cycle = std::chrono::duration<double>(std::max(every, 1ns)) * kMostPeriods;
  uint64_t sweeps = 0;
  for (LastDone last(store, "scrubbed"); rest(std::min<Clock::duration>(every, 1s));) {
    const uint64_t held = store.packs().bytes();
    const Position swept_for = swept_for_;
    if ((sweeps == sweeps_ || held >= kGiB) && last.age() < cycle) {
      scrubbed_for_ = swept_for;
      continue;
    }
    sweeps = sweeps_;
    const Clock::time_point began = Clock::now();
    const double rate =
        std::max(2 * static_cast<double>(held) / cycle.count(), kLeastBytesPerSecond);
    const Result<uint64_t> checked = scrub(store, rate, stopping_);
    if (!checked) return;
    last.note(began);
    if (*checked > 0) log_info("checked ", format_size(*checked), " in packs");
  }
}

}  // namespace ahead::server

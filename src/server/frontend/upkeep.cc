#include "server/frontend/upkeep.h"

#include "base/audit_log.h"
#include "base/log.h"
#include "base/program.h"
#include "base/units.h"
#include "server/store/sweep.h"

namespace ahead::server {

using namespace std::chrono_literals;

Upkeep::Upkeep(Store& store, Log& log, std::chrono::nanoseconds sweep_every)
    : flusher_([this, &store, &log] { keep_flushing(store, log); }),
      sweeper_([this, &store, sweep_every] { keep_sweeping(store, sweep_every); }) {}

Upkeep::~Upkeep() {
  std::lock_guard lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
}

bool Upkeep::rest(std::chrono::nanoseconds time) {
  std::unique_lock lock(mutex_);
  return !changed_.wait_for(lock, time, [this] { return stopping_.load(); });
}

void Upkeep::keep_flushing(Store& store, Log& log) {
  uint64_t flushed_bytes = 0, revocations = 0;
  for (Clock::time_point flushed = Clock::now(); rest(100ms);) {
    audit_log().report_omissions();
    const uint64_t waiting = store.bytes_applied() - flushed_bytes;
    // A new founding goes on from a store without its log, and must not let that user in again.
    const uint64_t revoked = store.revocations_applied();
    const bool is_due =
        waiting >= kFlushAfterBytes || (waiting > 0 && Clock::now() >= flushed + 10s);
    if (std::exchange(revocations, revoked) == revoked && !is_due) continue;
    flushed_bytes += waiting;
    flushed = Clock::now();
    const auto durable = store.flush();
    if (!durable) return;
    log.release(*durable);
  }
}

// A sweep reads everything, so it waits until enough has been written to pay for that, or until a
// long while has passed, or the disk is filling.
bool SweepSigns::call_for_a_sweep() const {
  constexpr int kMostPeriods = 144;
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
  for (Clock::time_point last = Clock::now(); rest(std::min<Clock::duration>(every, 1s));) {
    const SweepSigns signs{.periods = (Clock::now() - last) / std::max(every, 1ns),
                           .written = store.bytes_stored() - swept_bytes,
                           .held = store.chunk_bytes(),
                           .free = store.space().free_bytes};
    if (!signs.call_for_a_sweep()) continue;

    auto swept = sweep(store, stopping_);
    while (!swept && swept.error().code == EAGAIN && rest(10ms)) swept = sweep(store, stopping_);
    if (!swept && swept.error().code == ENOSPC) {
      log_warning("cannot sweep: ", swept.error().message);
      rest(every);
      continue;
    }
    if (!swept) return;
    log_info("swept ", format_size(swept->dead_bytes), " of dead chunks, and checked ",
             format_size(swept->live_bytes));
    swept_bytes += signs.written;
    last = Clock::now();
  }
}

}  // namespace ahead::server

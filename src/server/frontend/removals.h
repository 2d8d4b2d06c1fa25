// Tells when so much has been removed that a sweep pays, though little may have been written. It
// only chooses the moment: what a sweep erases rests on the rows alone.
#pragma once

#include "base/clock.h"
#include "server/store/store.h"

namespace ahead::server {

// `held` is what the store's content takes, and `room` what users may still fill.
bool is_large_removal(uint64_t removed, uint64_t held, uint64_t room);

// For the sweeper's thread.
class Removals {
 public:
  Removals(const Store& store, Clock::duration sweep_every, const std::atomic<bool>& stop);

  // Call it about once a second. `is_last_chance` if the volume is about to be closed.
  bool call_for_a_sweep(bool is_last_chance);
  // For every sweep, whatever has called for it.
  void begin_sweep();
  void end_sweep(bool has_succeeded);

 private:
  uint64_t released_so_far() const;
  void look_at_snapshots();

  const Store& store_;
  const Clock::duration every_;
  const std::atomic<bool>& stop_;
  const std::string path_;  // has `swept_`, so that a restart forgets nothing

  // These three are readings of UsageRow::released.
  uint64_t swept_ = 0, last_seen_ = 0, at_sweep_ = 0;
  std::optional<std::vector<SnapshotId>> snapshots_;  // at the last look
  uint64_t in_dead_history_ = 0;
  Clock::time_point began_, not_before_;
};

}  // namespace ahead::server

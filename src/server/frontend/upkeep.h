#pragma once

#include <condition_variable>
#include <thread>

#include "base/clock.h"
#include "server/store/store.h"

namespace ahead::server {

struct SweepSigns {
  bool call_for_a_sweep() const;

  int64_t periods = 0;   // since the last sweep
  uint64_t written = 0;  // likewise
  uint64_t held = 0;
  uint64_t free = 0;
};

// What every server does in the background to keep its disk from growing: it flushes the store so
// that the log can be trimmed, and sweeps dead chunks. It also scrubs the packs.
class Upkeep {
 public:
  // `release` is told up to where the store is durable.
  using Release = std::function<void(Position)>;

  Upkeep(Store& store, Release release, std::chrono::nanoseconds sweep_every);
  ~Upkeep();

  // These are for a volume that is about to be closed. Whether its log holds little for the store.
  bool has_flushed() const { return has_flushed_; }
  // Has it do now what it would by the end of the period. Returns whether it has, since the store
  // got that far.
  bool settle(Position applied);

 private:
  void keep_flushing(Store& store, const Release& release);
  void keep_sweeping(Store& store, std::chrono::nanoseconds every);
  void keep_scrubbing(Store& store, std::chrono::nanoseconds every);
  // False once it is time to stop.
  bool rest(std::chrono::nanoseconds time);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<bool> stopping_ = false;
  std::atomic<uint64_t> sweeps_ = 0;
  std::atomic<bool> has_flushed_ = true;
  std::atomic<Position> to_settle_ = 0, swept_for_ = 0, scrubbed_for_ = 0;
  std::jthread flusher_;
  std::jthread sweeper_;
  std::jthread scrubber_;
};

}  // namespace ahead::server

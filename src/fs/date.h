// Moments by a sequencer's steady clock, which is what a job dates its batches by: see
// run/state/looks.h. Nothing here needs two machines' clocks to agree. Freestanding.
#pragma once

#include "base/fields.h"
#include "base/limits.h"
#include "fs/volume.h"

namespace ahead::inline fs {

struct Date {
  uint64_t epoch = 0;  // of the sequencer whose clock it is; 0 for no date at all
  Time time = 0;
  VolumeId volume{};  // of that sequencer

  AHEAD_FIELDS(epoch, time, volume)
};

// Dates of two sequencers cannot be compared, so then it is `newer`, which was learned last. Even
// epochs start again when a cluster is founded again.
constexpr Date later_of(Date older, Date newer) {
  const bool stays =
      older.volume == newer.volume && older.epoch == newer.epoch && older.time > newer.time;
  return stays ? older : newer;
}

// A lower bound for another machine's steady clock. A reading that has arrived lies in the past, so
// that clock shows at least the reading plus the time that has passed here since. If this machine
// is suspended meanwhile, the bound is only lower.
class RemoteClock {
 public:
  // `now` is by this machine's steady clock, here and below.
  void observe(Date reading, Time now) { reading_ = later_of(earliest(now), reading), at_ = now; }
  // No date until there has been a reading.
  Date earliest(Time now) const {
    if (reading_.epoch == 0) return {};
    constexpr Time kWorstDrift = 1000;  // one part in so many; a quartz is ten times better
    const Time elapsed = now - at_;
    return {reading_.epoch, reading_.time + elapsed - elapsed / kWorstDrift, reading_.volume};
  }

 private:
  Date reading_;
  Time at_ = 0;
};

}  // namespace ahead::inline fs

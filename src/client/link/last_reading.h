// The latest reading of a sequencer's steady clock. Unlike a RemoteClock it forgets earlier ones,
// which would put it ahead for hours once that server's machine has been paused.
#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"
#include "fs/date.h"

namespace ahead::client {

class LastReading {
 public:
  void note(const std::optional<Date>& reading) {
    // Verdicts of different streams may overtake each other.
    if (!reading || (date_ && reading->time < date_->time)) return;
    date_ = reading;
    noted_at_ = Clock::now();
  }
  // What that clock had reached when a message left it that arrived at this moment.
  std::optional<Date> at(Clock::time_point heard) const {
    if (!date_) return std::nullopt;
    RemoteClock clock;
    clock.observe(*date_, 0);
    return clock.earliest(std::max<Time>(0, std::chrono::nanoseconds(heard - noted_at_).count()));
  }

 private:
  std::optional<Date> date_;
  Clock::time_point noted_at_;
};

}  // namespace ahead::client

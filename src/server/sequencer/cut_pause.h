// One sequencer's pause for a cut: see server/volumes/cutter.h.
//
// What counts is that it has written nothing between the pause and the release. Stopping its driver
// only makes that likely, so the clock that ends a forgotten pause decides nothing about a cut.
#pragma once

#include "base/clock.h"
#include "server/log/log.h"
#include "wire/protocol/cuts.h"

namespace ahead::server {

class CutPause {
 public:
  bool is_on() const { return is_on_; }
  Clock::time_point next_due() const {
    return is_on_ ? began_ + kLongest : Clock::time_point::max();
  }
  void set_clock(Clock::time_point now) {
    now_ = now;
    if (now_ >= next_due()) stop();
  }

  // Returns 0 or an errno. Pauses never overlap, and after each the sequencer works for as long
  // again. So any number of cuts, failed ones too, leave writers at least half of the time.
  int begin(PauseId id, Position last_written) {
    if (id == released_) return EAGAIN;  // its release has overtaken it
    if (is_on_ || now_ < works_until_) return EBUSY;
    id_ = id;
    last_written_ = last_written;
    began_ = now_;
    is_on_ = true;
    return 0;
  }

  // Whether that pause began here, and nothing has been written since.
  bool end(PauseId id, Position last_written) {
    released_ = id;
    if (id != id_) return false;
    id_.reset();
    if (is_on_) stop();
    return last_written == last_written_;
  }

 private:
  static constexpr std::chrono::nanoseconds kLongest{kLongestPause};

  void stop() {
    is_on_ = false;
    works_until_ = now_ + std::min<Clock::duration>(now_ - began_, kLongest);
  }

  std::optional<PauseId> id_, released_;
  Position last_written_ = 0;
  bool is_on_ = false;
  Clock::time_point now_, began_, works_until_;
};

}  // namespace ahead::server

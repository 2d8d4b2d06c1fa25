// `ahead shell` hangs up its terminal as it ends, and the kernel's SIGHUP kills what the command
// has left in the foreground. Nobody waits for those processes, so their last changes would land
// after the job's end, on top of whatever its user does next.
//
// So all that the signal could kill first stand still, until what they have changed is saved and
// the hang-up has come. Those that ignore SIGHUP run on, as they will afterwards.
#pragma once

#include <optional>

#include "run/state/job.h"

namespace ahead::run {

class HangUp {
 public:
  // Once the command's end is confirmed. Returns whether `ahead shell` may be told of it. That is
  // always so for a job that has no terminal of its own.
  bool prepare();
  // Once it has been told. Lets the survivors go on, if the hang-up has come.
  void look_for_it();
  bool is_awaited() const { return job().copied.awaits_hang_up; }

 private:
  std::optional<Position> last_change_;
};

}  // namespace ahead::run

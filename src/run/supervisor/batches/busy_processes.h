// Which processes would lose time by a batch boundary: see CutTimer::spares().
//
// A boundary ends the checkpoint of each process that has an effect in the batch. That costs an
// editor which has saved a file and gone to sleep nothing that anybody would notice, however large
// it is. So only those count that have kept using the processor since we last looked.
#pragma once

#include <map>

#include "run/state/job.h"

namespace ahead::run {

class BusyProcesses {
 public:
  // The highest Process::next_checkpoint.cost among them, or 0 if none is over `least`.
  Time dearest_checkpoint(Time now, Time least) REQUIRES_JOB_LOCK;

 private:
  Time looked_at_ = 0;
  std::map<pid_t, Time> used_;  // of the processor by then, by real pid
};

}  // namespace ahead::run

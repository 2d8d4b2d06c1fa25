#include "supervisor/loans.h"

#include <csignal>

#include "job/job.h"
#include "supervisor/start/region.h"

namespace ahead {

void remind_holders(bool all) {
  const JobLock lock;
  for (Loan& loan : job().loans.all()) {
    if (!loan.is_held() || !loan.holder->real_pid) continue;
    if (!loan.recalled && job().loans.is_wanted_outside(loan)) loan.recalled = true;
    const bool idle = all && !loan.tended.exchange(false) && !loan.holder->asleep;
    // One that is stopped must not collect them.
    if ((loan.recalled || idle) && !loan.holder->reminded.exchange(true))
      ::kill(loan.holder->real_pid, kFreezeSignal);
  }
}

}  // namespace ahead

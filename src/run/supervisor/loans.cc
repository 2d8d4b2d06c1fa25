#include "run/supervisor/loans.h"

#include <csignal>

#include "run/state/job.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {

namespace {

bool is_stopped(pid_t pid) {
  const auto status = read_file("/proc/" + std::to_string(pid) + "/stat");
  return status && status->substr(status->rfind(')') + 1).starts_with(" T");
}

// Returns a holder that is stopped and keeps somebody waiting, once for each loan; or 0.
pid_t send_reminders(bool all) {
  pid_t stopped = 0;
  const JobLock lock;
  for (Loan& loan : job().loans.all()) {
    if (!loan.is_held() || !loan.holder->real_pid) continue;
    if (!loan.recalled && job().loans.is_wanted_outside(loan)) loan.recalled = true;
    const bool idle = all && !loan.tended.exchange(false) && !loan.holder->asleep;
    if (all && loan.recalled && !loan.user_was_told && is_stopped(loan.holder->real_pid))
      stopped = loan.holder->real_pid, loan.user_was_told = true;
    // One that is stopped must not collect them.
    if ((loan.recalled || idle) && !loan.holder->reminded.exchange(true))
      ::kill(loan.holder->real_pid, kFreezeSignal);
  }
  return stopped;
}

}  // namespace

void remind_holders(bool all) {
  if (const pid_t stopped = send_reminders(all))
    tell_user("waiting: process " + std::to_string(stopped) +
              " is stopped, and has mapped a file that is wanted; let it continue");
}

}  // namespace ahead::run

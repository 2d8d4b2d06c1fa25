#include "run/supervisor/undo/cradles.h"

#include <linux/futex.h>

#include <csignal>
#include <set>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

void await_clones(Cradle& cradle) {
  constexpr timespec kLookAgain = to_span(10 * kMillisecond);
  for (uint32_t left; (left = cradle.asked) && !is_dead(cradle.pid);) {
    // SIGSTOP may have reached its group.
    if (sys(SYS_futex, &cradle.asked, FUTEX_WAIT, left, &kLookAgain) == -ETIMEDOUT)
      ::kill(cradle.pid, SIGCONT);
  }
}

}  // namespace

void clone_from_cradles(std::span<Checkpoint* const> checkpoints) {
  std::set<Cradle*> cradles;
  for (Checkpoint* checkpoint : checkpoints) {
    checkpoint->wanted = checkpoint->cradle && checkpoint->pid == 0;
    if (checkpoint->wanted) cradles.insert(checkpoint->cradle);
  }
  for (Cradle* cradle : cradles) {
    cradle->asked = 1;
    ::kill(cradle->pid, kWakeSignal);
  }
  for (Cradle* cradle : cradles) await_clones(*cradle);
  for (Checkpoint* checkpoint : checkpoints) {
    if (!std::exchange(checkpoint->wanted, false)) continue;

    if (checkpoint->pid != 0) continue;
    if (!checkpoint->cradle->asked) abandon_job("cannot fork to bring a process back");
    checkpoint->pid = Checkpoint::kDied;
  }
}

}  // namespace ahead::run

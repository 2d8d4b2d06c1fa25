#include "run/supervisor/undo/zygotes.h"

#include <linux/futex.h>

#include <csignal>
#include <set>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

void await_clones(Zygote& zygote) {
  constexpr timespec kLookAgain = to_span(10 * kMillisecond);
  for (uint32_t left; (left = zygote.asked) && !is_dead(zygote.pid);) {
    // SIGSTOP may have reached its group.
    if (sys(SYS_futex, &zygote.asked, FUTEX_WAIT, left, &kLookAgain) == -ETIMEDOUT)
      ::kill(zygote.pid, SIGCONT);
  }
}

}  // namespace

void clone_from_zygotes(std::span<Checkpoint* const> checkpoints) {
  std::set<Zygote*> zygotes;
  for (Checkpoint* checkpoint : checkpoints) {
    checkpoint->wanted = checkpoint->zygote && checkpoint->pid == 0;
    if (checkpoint->wanted) zygotes.insert(checkpoint->zygote);
  }
  for (Zygote* zygote : zygotes) {
    zygote->asked = 1;
    ::kill(zygote->pid, kWakeSignal);
  }
  for (Zygote* zygote : zygotes) await_clones(*zygote);
  for (Checkpoint* checkpoint : checkpoints) {
    if (!std::exchange(checkpoint->wanted, false)) continue;

    if (checkpoint->pid != 0) continue;
    if (!checkpoint->zygote->asked) abandon_job("cannot fork to bring a process back");
    checkpoint->pid = Checkpoint::kDied;
  }
}

}  // namespace ahead::run

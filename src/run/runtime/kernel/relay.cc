#include "run/runtime/kernel/relay.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>

#include "run/runtime/kernel/signals.h"

namespace ahead::run {

void relay_signals(pid_t successor, int handle) {
  sys(SYS_prctl, PR_SET_NAME, "ahead-relay");
  const uint64_t relayed = ~(bit_of(kWakeSignal) | bit_of(kFreezeSignal));
  const int signals = static_cast<int>(sys(SYS_signalfd4, -1, &relayed, sizeof relayed, 0));
  for (pollfd sources[] = {{handle, POLLIN}, {signals, POLLIN}}; !sources[0].revents;) {
    sys(SYS_poll, sources, std::size(sources), -1);
    signalfd_siginfo info;
    if (!sources[1].revents || sys(SYS_read, signals, &info, sizeof info) != sizeof info) continue;
    // The relay hears from a terminal only if the successor could not join its session. Ctrl-C is
    // then meant for the successor's whole group.
    const bool for_group =
        info.ssi_code == SI_KERNEL && sys(SYS_kill, -successor, info.ssi_signo) == 0;
    if (!for_group) sys(SYS_pidfd_send_signal, handle, info.ssi_signo, 0, 0);
  }
  sys(SYS_exit_group, 0);
  __builtin_unreachable();
}

}  // namespace ahead::run

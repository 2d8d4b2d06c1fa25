#include "run/runtime/kernel/group_stand_in.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include "run/state/signals.h"
#include "run/state/sys.h"

namespace ahead::run {
namespace {

// setpgid() needs the lock that the kernel holds while it signals a group.
void await_signal_to_group() { sys(SYS_setpgid, 0, sys(SYS_getpgid, 0)); }

void answer_relay(int line) {
  for (int signal = 0; sys(SYS_read, line, &signal, sizeof signal) == sizeof signal;) {
    await_signal_to_group();
    const uint64_t set = bit_of(signal);
    const timespec at_once{};
    siginfo_t copy{};
    const bool has_copy = sys(SYS_rt_sigtimedwait, &set, &copy, &at_once, sizeof set) > 0;
    sys(SYS_write, line, &has_copy, sizeof has_copy);
  }
  await_signal_to_group();
}

void watch_witness(int line, pid_t group) {
  if (line > 0) sys(SYS_close_range, 0, line - 1, 0);
  sys(SYS_close_range, line + 1, ~0u, 0);
  const uint64_t by_default[4] = {};  // the program may have had its children reaped for it
  sys(SYS_rt_sigaction, SIGCHLD, by_default, 0, sizeof(uint64_t));
  const long witness = sys(SYS_clone, SIGCHLD, 0);
  if (witness == 0) return answer_relay(line);
  sys(SYS_setsid);
  if (witness > 0) sys(SYS_write, line, "", 1);
  sys(SYS_close, line);
  for (int status = 0; witness > 0 && sys(SYS_wait4, witness, &status, WUNTRACED, 0) > 0;) {
    if (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) sys(SYS_kill, -group, SIGKILL);
    if (WIFSTOPPED(status)) sys(SYS_kill, -group, SIGSTOP), sys(SYS_kill, witness, SIGCONT);
  }
}

}  // namespace

void GroupStandIn::stand_for(pid_t group) {
  sys(SYS_close, line_);
  int ends[2] = {-1, -1};
  // With no signal at its end, which the relay would pass on.
  if (sys(SYS_socketpair, AF_UNIX, SOCK_SEQPACKET, 0, ends) == 0 && sys(SYS_clone, 0, 0) == 0) {
    watch_witness(ends[1], group);
    sys(SYS_exit_group, 0);
  }
  sys(SYS_close, ends[1]);
  group_ = group;
  line_ = ends[0];
  char is_ready = 0;
  sys(SYS_read, line_, &is_ready, 1);
}

bool GroupStandIn::pass_on(int signal) const {
  bool has_copy = false;
  if (sys(SYS_sendto, line_, &signal, sizeof signal, MSG_NOSIGNAL, 0, 0) > 0)
    sys(SYS_read, line_, &has_copy, sizeof has_copy);
  return has_copy && sys(SYS_kill, -group_, signal) == 0;
}

}  // namespace ahead::run

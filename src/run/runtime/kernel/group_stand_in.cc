#include "run/runtime/kernel/group_stand_in.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>

#include "run/state/signals.h"
#include "run/state/sys.h"

namespace ahead::run {
namespace {

// setpgid() needs the lock that the kernel holds while it signals a group.
void await_signal_to_group() { sys(SYS_setpgid, 0, sys(SYS_getpgid, 0)); }

// The witness's parent continues it with tgkill, so that this cannot merge with an outsider's.
int take_copy(uint64_t set, Time patience) {
  const timespec span = to_span(patience);
  siginfo_t copy{};
  long signal;
  do {
    signal = sys(SYS_rt_sigtimedwait, &set, &copy, &span, sizeof set);
  } while (signal == SIGCONT && copy.si_code == SI_TKILL);
  return static_cast<int>(std::max(signal, 0L));
}

// Once a group is empty the kernel may give its number to another. From Linux 6.9 on, a pidfd of
// its leader names the group itself, even when the leader has gone.
struct RealGroup {
  long send(int signal) const {
    constexpr unsigned kToProcessGroup = 4;  // PIDFD_SIGNAL_PROCESS_GROUP
    const long sent = sys(SYS_pidfd_send_signal, leader, signal, 0, kToProcessGroup);
    return sent == -EINVAL || sent == -EBADF ? sys(SYS_kill, -number, signal) : sent;
  }

  pid_t number;
  long leader;
};

void answer_relay(int line) {
  for (int signal = 0; sys(SYS_read, line, &signal, sizeof signal) == sizeof signal;) {
    await_signal_to_group();
    const bool has_copy = take_copy(bit_of(signal), 0) > 0;
    sys(SYS_write, line, &has_copy, sizeof has_copy);
  }
  await_signal_to_group();
}

// The relay has ended with the leader, whose workers may go on. The witness is now the one member
// that keeps the known number in use, and all that it gets is for the group.
void stand_in_alone(const RealGroup& group) {
  constexpr Time kLongestPause = 100 * kMillisecond;
  for (Time pause = kMillisecond; group.send(0) != -ESRCH;
       pause = std::min(2 * pause, kLongestPause)) {
    if (const int signal = take_copy(~uint64_t{0}, pause)) group.send(signal);
  }
}

void watch_witness(int line, pid_t number) {
  if (line > 0) sys(SYS_close_range, 0, line - 1, 0);
  sys(SYS_close_range, line + 1, ~0u, 0);
  sys(SYS_chdir, "/");
  const RealGroup group{number, sys(SYS_pidfd_open, number, 0)};
  const uint64_t by_default[4] = {};  // the program may have had its children reaped for it
  sys(SYS_rt_sigaction, SIGCHLD, by_default, 0, sizeof(uint64_t));
  const long witness = sys(SYS_clone, SIGCHLD, 0);
  if (witness == 0) return answer_relay(line), stand_in_alone(group);
  sys(SYS_setsid);
  if (witness > 0) sys(SYS_write, line, "", 1);
  sys(SYS_close, line);
  for (int status = 0; witness > 0 && sys(SYS_wait4, witness, &status, WUNTRACED, 0) > 0;) {
    if (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) group.send(SIGKILL);
    if (WIFSTOPPED(status)) group.send(SIGSTOP), sys(SYS_tgkill, witness, witness, SIGCONT);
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

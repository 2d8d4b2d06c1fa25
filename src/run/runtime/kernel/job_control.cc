#include "run/runtime/kernel/job_control.h"

#include <asm/ioctls.h>

#include "run/runtime/kernel/signals.h"

namespace ahead::run {

void note_job_control() {
  const long session = sys(SYS_getsid, 0);
  const bool is_own_session = session != sys(SYS_getsid, program().supervisor);
  program().stops_itself = is_own_session && sys(SYS_getpgid, 0) != session;
  if (program().stops_itself) catch_terminal_stops();
}

void stop_by_signal(int signal) {
  if (!program().stops_itself) return;
  process().stopped_by = signal;
  sys(SYS_kill, program().real_pid, SIGSTOP);
}

long stop_if_in_background(const SyscallArgs& call) {
  const bool reads = call.number == SYS_read || call.number == SYS_readv;
  const bool writes = call.number == SYS_write || call.number == SYS_writev;
  pid_t foreground = 0;
  if (!program().stops_itself || !(reads || writes || call.number == SYS_ioctl) ||
      sys(SYS_ioctl, call.arguments[0], TIOCGPGRP, &foreground) < 0 || foreground == 0 ||
      foreground == sys(SYS_getpgid, 0))
    return -EIO;
  // A terminal's master side also tells of a foreground group, and gives EIO once it is hung up.
  if (unsigned number; sys(SYS_ioctl, call.arguments[0], TIOCGPTN, &number) == 0) return -EIO;
  const int signal = reads ? SIGTTIN : SIGTTOU;
  if (bit_of(signal) & (program_mask() | program().ignored)) return -EIO;
  sys(SYS_kill, 0, signal);
  return kRestart;
}

}  // namespace ahead::run

#include "run/runtime/checkpoint/terminal_owner.h"

#include <sys/ioctl.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {
namespace {

bool is_terminal(int fd) {
  int discipline;
  return sys(SYS_ioctl, fd, TIOCGETD, &discipline) == 0;
}

bool has_working_relay() {
  const JobLock lock;
  return process().has_relay && !job().processes.relays.find(process().pid)->is_stuck;
}

// Returns the terminal, or -1 if it has been closed or has got another owner.
int take_terminal_back() {
  const int fd = std::exchange(program().owned_terminal, std::nullopt).value_or(-1);
  if (fd < 0) return -1;
  program().needs_real_process = CloneObstacle::signal_owner;
  const long owner = sys(SYS_fcntl, fd, F_GETOWN);  // 0 once it has died
  if (!is_terminal(fd) || (owner != 0 && owner != process().pid)) return -1;
  sys(SYS_fcntl, fd, F_SETOWN, program().real_pid);
  return fd;
}

}  // namespace

bool own_terminal_by_first_pid(int fd, const f_owner_ex& owner) {
  if (owner.type != F_OWNER_PID || owner.pid != program().real_pid || program().owned_terminal ||
      !is_terminal(fd) || sys(SYS_fcntl, fd, F_GETSIG) != 0 ||
      !(process().could_be_relay() || process().has_relay) ||
      sys(SYS_fcntl, fd, F_SETOWN, process().pid) < 0)
    return false;
  program().owned_terminal = fd;
  return true;
}

void own_terminal_by_real_pid() { take_terminal_back(); }

void own_terminal_if_no_relay() {
  const int fd = program().owned_terminal && !has_working_relay() ? take_terminal_back() : -1;
  // A key that came while the terminal had no owner has sent no signal.
  if (int unread = 0; fd >= 0 && sys(SYS_fcntl, fd, F_GETFL) & O_ASYNC &&
                      sys(SYS_ioctl, fd, FIONREAD, &unread) == 0 && unread > 0)
    sys(SYS_kill, program().real_pid, SIGIO);
}

}  // namespace ahead::run

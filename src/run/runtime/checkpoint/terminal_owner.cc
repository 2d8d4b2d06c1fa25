#include "run/runtime/checkpoint/terminal_owner.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {
namespace {

bool is_terminal(int fd) {
  int discipline;
  return sys(SYS_ioctl, fd, TIOCGETD, &discipline) == 0;
}

bool is_socket(int fd) {
  int type;
  socklen_t size = sizeof type;
  return sys(SYS_getsockopt, fd, SOL_SOCKET, SO_TYPE, &type, &size) == 0;
}

bool is_this_process(long owner) {
  const JobLock lock;
  return owner > 0 && job().processes.known_pid(static_cast<pid_t>(owner)) == process().pid;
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
  if (!(is_terminal(fd) || is_socket(fd)) ||
      (owner != 0 && owner != process().pid && !is_this_process(owner)))
    return -1;
  sys(SYS_fcntl, fd, F_SETOWN, program().real_pid);
  return fd;
}

}  // namespace

bool own_terminal_by_first_pid(int fd, const f_owner_ex& owner) {
  if (owner.type != F_OWNER_PID || owner.pid != program().real_pid || program().owned_terminal ||
      !(is_terminal(fd) || is_socket(fd)) || sys(SYS_fcntl, fd, F_GETSIG) != 0 ||
      !(process().could_be_relay() || process().has_relay) ||
      (is_terminal(fd) && sys(SYS_fcntl, fd, F_SETOWN, process().pid) < 0))
    return false;
  program().owned_terminal = fd;
  return true;
}

void own_terminal_by_real_pid() { take_terminal_back(); }

void forget_socket_without_owner() {
  const int fd = program().owned_terminal.value_or(-1);
  if (fd < 0 || !is_socket(fd) || sys(SYS_fcntl, fd, F_GETOWN) != 0) return;
  program().owned_terminal.reset();
  // The owned one may still be open under another number.
  program().needs_real_process = CloneObstacle::signal_owner;
}

void own_terminal_if_no_relay() {
  if (!program().owned_terminal) return;
  const int owned = *program().owned_terminal;
  const long owner = is_socket(owned) ? sys(SYS_fcntl, owned, F_GETOWN) : -1;
  if (has_working_relay() && owner != 0) {
    if (is_this_process(owner)) sys(SYS_fcntl, owned, F_SETOWN, program().real_pid);
    return;
  }
  const int fd = take_terminal_back();
  // What came while it had no owner has sent no signal.
  pollfd news{.fd = fd, .events = POLLIN | POLLPRI};
  if (fd < 0 || sys(SYS_poll, &news, 1, 0) <= 0) return;
  if (news.revents & POLLPRI) sys(SYS_kill, program().real_pid, SIGURG);
  if (sys(SYS_fcntl, fd, F_GETFL) & O_ASYNC) sys(SYS_kill, program().real_pid, SIGIO);
}

}  // namespace ahead::run

#include "run/runtime/syscalls/sessions.h"

#include <asm/ioctls.h>
#include <poll.h>

#include "run/runtime/checkpoint/checkpoint.h"
#include "run/runtime/kernel/job_control.h"
#include "run/runtime/kernel/relay.h"
#include "run/runtime/kernel/spare_descriptors.h"

namespace ahead::run {
namespace {

constexpr char kReason[] = "changing the process group";

long start_session() {
  AHEAD_PASS(sys(SYS_setsid));
  program().leads_session = true;
  note_job_control();
  const JobLock lock;
  process().assigned_group = 0;
  process().session = process().pid;
  job().processes.note_group(process());
  return process().pid;
}

bool has_children() {
  const JobLock lock;
  return !process().children.empty();
}

}  // namespace

long wait_unless_newborn(const char* reason) {
  AHEAD_PASS(await_verdict());
  if (program().borrows_memory) return 0;  // its guesses are its parent's, and precede its birth
  if (process().has_own_dependencies) return wait_until_committed(reason);
  // A later guess must not bring it back to before the step.
  const JobLock lock;
  process().expire_checkpoint();
  return 0;
}

long sys_setsid() {
  // After a rollback the kernel no longer takes it for the leader of its group.
  if (process().group == process().pid) return -EPERM;
  AHEAD_PASS(wait_unless_newborn(kReason) ?: start_session());
  have_relay_stand_for_group();
  return process().pid;
}

long acquire_terminal(int fd, long steals) {
  if (process().has_session_keeper) {
    pid_t session = 0;
    return sys(SYS_ioctl, fd, TIOCGSID, &session) == 0 && session == process().pid ? 0 : -EPERM;
  }
  AHEAD_PASS(wait_unless_newborn(kReason));
  // A rollback since setsid has left it a mere member of its session.
  const bool has_lost_lead = program().leads_session && sys(SYS_getsid, 0) != program().real_pid;
  if (has_lost_lead && !has_children()) AHEAD_PASS(start_session());
  AHEAD_PASS(sys(SYS_ioctl, fd, TIOCSCTTY, steals));
  if (program().leads_session && process().could_be_relay() && !has_children())
    leave_session_keeper();
  return 0;
}

void end_kept_session() {
  if (!process().has_session_keeper) return;
  const OwnedFd keeper(open_own([] { return sys(SYS_pidfd_open, process().pid, 0); }));
  {
    const JobLock lock;
    job().processes.relays.end_session_keeper(process());
  }
  pollfd death{.fd = static_cast<int>(keeper.get()), .events = POLLIN};
  if (keeper.get() >= 0) sys(SYS_poll, &death, 1, -1);
}

void hang_up_foreground() {
  if (!process().has_session_keeper) return;
  const OwnedFd terminal(open_own("/dev/tty", O_RDONLY | O_NONBLOCK));
  pid_t foreground = 0;
  if (sys(SYS_ioctl, terminal.get(), TIOCGPGRP, &foreground) < 0) return;
  bool leaves_others = false;
  {
    const JobLock lock;
    foreground = job().processes.groups.known(foreground);
    leaves_others = job().processes.has_newborn_in(foreground);
    job().processes.for_each([&](const Process& other) {
      leaves_others |= &other != &process() && other.group == foreground &&
                       other.state == Process::State::running;
    });
  }
  if (!leaves_others) return;
  retry_on_restart([] { return wait_until_committed("a signal"); });
  end_kept_session();
}

}  // namespace ahead::run

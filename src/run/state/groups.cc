// Process groups: see family.h. The kernel delivers signals to them, so each is a real one too.
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/wait.h>

#include "run/state/family.h"
#include "run/state/job.h"

namespace ahead::run {
namespace {

void hand_on_foreground(pid_t from, pid_t to) {
  const long terminal = sys(SYS_open, "/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (terminal < 0) return;
  const uint64_t stops = bit_of(SIGTTOU);
  uint64_t mask;
  sys(SYS_rt_sigprocmask, SIG_BLOCK, &stops, &mask, sizeof mask);
  if (pid_t now = 0; sys(SYS_ioctl, terminal, TIOCGPGRP, &now) == 0 && now == from)
    sys(SYS_ioctl, terminal, TIOCSPGRP, &to);
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &mask, 0, sizeof mask);
  sys(SYS_close, terminal);
}

// A zombie keeps its group, as a shell expects when the first command of a pipeline ends at once.
// But its real process has been reaped. So a child of the caller's, which lasts just long enough,
// makes a new real group. The one who joins must not, or it could never leave it for its own.
long refound_group(pid_t group, pid_t real_member) REQUIRES_JOB_LOCK {
  const long founder = sys(SYS_clone, 0, 0);
  if (founder < 0) return founder;
  if (founder == 0) sys(SYS_setpgid, 0, 0), sys(SYS_exit_group, 0);
  siginfo_t end;
  while (sys(SYS_waitid, P_PID, founder, &end, WEXITED | WNOWAIT | __WCLONE, 0) == -EINTR) continue;
  const long result = sys(SYS_setpgid, real_member, founder);
  if (result == 0) {
    hand_on_foreground(job().processes.groups.real(group), static_cast<pid_t>(founder));
    job().processes.groups.add(group, static_cast<pid_t>(founder));
  }
  sys(SYS_waitid, P_PID, founder, &end, WEXITED | __WCLONE, 0);
  return result;
}

}  // namespace

void GroupIds::add(pid_t known, pid_t real) {
  constexpr uint32_t kKeptBesides = 256;
  if (count_ >= 2 * (count_in_use_ + kKeptBesides)) drop_unused(kKeptBesides);
  Pair& pair = job().heap.make<Pair>();
  pair.known = known;
  pair.real = real;
  pairs_.push(pair);
  count_++;
}

void GroupIds::drop_unused(uint32_t newest_kept) {
  for (Pair& pair : pairs_) pair.is_in_use = false;
  job().processes.for_each([&](const Process& one) {
    for (Pair& pair : pairs_)
      pair.is_in_use |=
          pair.known == one.group || pair.known == one.session || pair.known == one.former_group;
  });
  uint32_t newer = count_;
  count_in_use_ = 0;
  for (Pair& pair : pairs_) {
    count_in_use_ += pair.is_in_use;
    if (--newer < newest_kept || pair.is_in_use) continue;
    pairs_.remove(pair);
    job().heap.destroy(pair);
    count_--;
  }
}

pid_t GroupIds::real(pid_t known) const {
  pid_t found = known;
  for (const Pair& pair : pairs_) found = pair.known == known ? pair.real : found;
  return found;
}

pid_t GroupIds::known(pid_t real) const {
  pid_t found = real;
  for (const Pair& pair : pairs_) found = pair.real == real ? pair.known : found;
  return found;
}

bool GroupIds::is_made_by_job(pid_t known) const {
  for (const Pair& pair : pairs_) {
    if (pair.known == known) return true;
  }
  return false;
}

void Processes::note_group(Process& process) {
  const auto real = static_cast<pid_t>(sys(SYS_getpgid, process.real_pid));
  const bool is_listed = groups.is_made_by_job(process.pid) && groups.real(process.pid) == real &&
                         groups.known(real) == process.pid;
  if (real == process.real_pid && !is_listed) groups.add(process.pid, real);
  process.group = groups.known(real);
  process.is_in_own_group = groups.is_made_by_job(process.group);
}

// Nobody is left who could continue a stopped member. The kernel cannot tell, since the supervisor
// is the real parent of them all.
void Processes::hang_up_if_orphaned(pid_t group) {
  bool has_stopped = false, has_shell = false;
  const auto is_member = [&](const Process& one) {
    return one.group == group && one.is_in_own_group && one.state == Process::State::running;
  };
  for_each([&](const Process& one) {
    if (!is_member(one)) return;
    has_stopped |= one.is_stopped;
    const Process* parent = one.parent;
    has_shell |=
        &one == job().first_process || (parent && parent->state == Process::State::running &&
                                        parent->group != group && parent->session == one.session);
  });
  if (!has_stopped || has_shell) return;
  for_each([&](Process& one) REQUIRES_JOB_LOCK {
    if (!is_member(one)) return;
    one.send(SIGHUP);
    one.send(SIGCONT);
    one.is_stopped = false;
  });
}

long Processes::move_to_group(Process& process, pid_t group) {
  if (process.session == process.pid) return -EPERM;
  if (process.group == group) return 0;
  bool has_members = has_newborn_in(group);
  for_each([&](const Process& one) {
    has_members |=
        one.group == group && one.session == process.session && one.state != Process::State::reaped;
  });
  // A leader that has gone back to before it made its group finds the others still in it.
  const pid_t real = group == process.pid && !has_members ? 0 : groups.real(group);
  long result = sys(SYS_setpgid, process.real_pid, real);
  const bool is_gone = result == -EPERM && has_members && sys(SYS_kill, -real, 0) == -ESRCH;
  if (is_gone) result = refound_group(group, process.real_pid);
  // tcsh gives the terminal to its group before it makes that. After a rollback the two ids differ.
  if (result == 0 && real == 0 && groups.real(group) != process.real_pid)
    hand_on_foreground(groups.real(group), process.real_pid);
  if (result == 0) note_group(process);
  return result;
}

}  // namespace ahead::run

#include "run/runtime/syscalls/pidfds.h"

#include <sys/eventfd.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/signals.h"
#include "run/runtime/vfs/proc_view.h"

namespace ahead::run {
namespace {

// Also once it has turned real.
const Pipe* own_pidfd(int fd) {
  const Description* end = descriptor(fd).shared;
  return end && end->pipe && end->pipe->kind == Pipe::Kind::process ? end->pipe : nullptr;
}

long open_pidfd(pid_t pid, unsigned flags, bool may_be_gone) {
  // The kernel's own would name a real process, which a rollback replaces.
  OwnedFd placeholder(sys(SYS_eventfd2, 0, EFD_CLOEXEC));
  AHEAD_PASS(placeholder.get());
  Descriptor pidfd{.kind = Descriptor::Kind::pipe, .cloexec = true};
  const long found = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Process* watched = job().processes.find(pid);
    if (!may_be_gone) {
      if (!watched) return kUseMount;
      if (!watched->life.observe(actor())) return need_checkpoint();
      if (watched->state == Process::State::reaped) return -ESRCH;
    }
    if (watched) watched->is_watched = true;
    pidfd.shared =
        &Description::open(actor(), process(), {.flags = O_RDWR | static_cast<int>(flags)});
    Pipe& pipe = Pipe::between(*pidfd.shared, *pidfd.shared, Pipe::Kind::process);
    pipe.watched = pid;
    pipe.watched_birth = watched ? watched->born_at : 0;
    return 0;
  });
  if (found != kUseMount) return found < 0 ? found : install(placeholder, pidfd);
  placeholder.reset(-1);
  return is_hidden_process(pid) ? -ESRCH : sys(SYS_pidfd_open, pid, flags);
}

}  // namespace

long sys_pidfd_open(pid_t pid, unsigned flags) {
  return pid != process().pid && find_thread(pid) ? -EINVAL : open_pidfd(pid, flags, false);
}

long open_pidfd_of_child(pid_t pid) { return open_pidfd(pid, 0, true); }

long pid_of_pidfd(int fd) {
  const Pipe* pidfd = own_pidfd(fd);
  if (!pidfd) return sys(SYS_pidfd_send_signal, fd, 0, 0, 0) == -EBADF ? -EBADF : -ESRCH;
  const JobLock lock;
  return find_watched(*pidfd) ? pidfd->watched : -ESRCH;
}

PassedPidfds::~PassedPidfds() {
  for (const int fd : std::span(opened_, count_)) close_own(fd);
}

long PassedPidfds::exchange(int& fd) {
  const Pipe* pidfd = own_pidfd(fd);
  if (!pidfd) return 0;
  if (count_ == kMostInMessage) return -EINVAL;
  const JobLock lock;
  const Process* watched = find_watched(*pidfd);
  // For one that has ended, the stand-in is readable, and that is all that is left to tell.
  if (!watched || !(watched->could_be_relay() || watched->has_relay)) return 0;
  const long real = open_own([&] { return sys(SYS_pidfd_open, watched->pid, 0); });
  AHEAD_PASS(real);
  fd = opened_[count_++] = static_cast<int>(real);
  return 0;
}

long sys_pidfd_send_signal(int fd, int signal, siginfo_t* info, unsigned flags) {
  if (!own_pidfd(fd))
    return pass(syscall_args(SYS_pidfd_send_signal, fd, signal, info, flags), "", "a signal");
  if (flags != 0) return -EINVAL;
  const long pid = pid_of_pidfd(fd);
  AHEAD_PASS(pid);
  if (!info) return sys_kill(static_cast<pid_t>(pid), signal);
  if (!readable(info)) return -EFAULT;
  if (info->si_signo != signal) return -EINVAL;
  return pass(syscall_args(SYS_rt_sigqueueinfo, pid, signal, info), "i", "a signal");
}

}  // namespace ahead::run

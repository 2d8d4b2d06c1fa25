#include "run/runtime/kernel/relay.h"

#include <asm/prctl.h>
#include <linux/futex.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/time.h>
#include <sys/wait.h>

#include "run/runtime/kernel/exit_hold.h"
#include "run/runtime/kernel/group_stand_in.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/stall.h"

extern "C" const char __executable_start[];

namespace ahead::run {
namespace {

// The child exits at once, and sends no signal. It shares our stack, and so must not touch it.
long start_empty_child() {
  long pid = SYS_clone;
  asm volatile("syscall; test %%rax, %%rax; jnz 1f; mov %1, %%eax; xor %%edi, %%edi; syscall; 1:"
               : "+a"(pid)
               : "i"(SYS_exit), "D"(long{CLONE_VM | CLONE_FILES}), "S"(0L)
               : "rcx", "r11", "memory", "cc");
  return pid;
}

// What is sent to the group reaches the successor by itself. In a session that the job has made,
// a group's leader can neither join the supervisor nor start a session, so it joins a group that it
// makes for a child. Only the leader of such a session has nowhere to go.
void leave_group(pid_t supervisor) {
  if (sys(SYS_setpgid, 0, supervisor) == 0 || sys(SYS_setsid) >= 0 ||
      sys(SYS_getsid, 0) == sys(SYS_getpid))
    return;
  const long child = start_empty_child();
  if (child < 0) return;
  if (sys(SYS_setpgid, child, child) == 0) sys(SYS_setpgid, 0, child);
  sys(SYS_kill, child, SIGKILL);  // a SIGSTOP for the old group may have reached it
  sys(SYS_wait4, child, 0, __WALL, 0);
}

void hand_over_pending_signals() {
  siginfo_t pending[kMostHandedOver];
  const timespec at_once{};
  for (long count = kMostHandedOver; count == kMostHandedOver;) {
    for (count = 0; count < kMostHandedOver; count++) {
      if (sys(SYS_rt_sigtimedwait, &kAllSignals, &pending[count], &at_once, sizeof kAllSignals) < 0)
        break;
    }
    asm volatile("int3" : : "D"(pending), "S"(count) : "memory");
    set_signal_mask(kAllSignals);
  }
}

// Every compiler of a build comes here, and an execve would cost ten times as much. All that stays
// is the runtime's code and the stack that we are on, which follows it.
bool drop_memory() {
  constexpr long kEndOfUserMemory = 0x7fff'ffff'f000;
  const long after_stack = (as_word(__builtin_frame_address(0)) | (kPage - 1)) + 1 + kPage;
  return sys(SYS_munmap, 0, __executable_start) == 0 &&
         sys(SYS_munmap, after_stack, kEndOfUserMemory - after_stack) == 0;
}

// A process that was stopped in execve may have no Thread yet, or no Program.
const Program* program_if_any() {
  const Thread* me = nullptr;
  sys(SYS_arch_prctl, ARCH_GET_GS, &me);
  return me ? me->program : nullptr;
}

bool shows_cwd() { return program_if_any() && program_if_any()->shows_cwd; }

// It shares the program's memory and mapped files, and would keep them until the relay ends.
void end_mutex_watcher() {
  const Program* mine = program_if_any();
  if (mine && mine->mutex_watcher.watched == sys(SYS_getpid) && mine->mutex_watcher.pid > 0)
    sys(SYS_kill, mine->mutex_watcher.pid, SIGKILL);
}

// A marker may ask for more than to be passed on. See have_relay_unlock().
void unlock_if_asked(const siginfo_t& marker) {
  if (marker.si_code != kRuntimeCode || marker.si_pid == 0) return;
  Path path;
  path.assign("/proc/"), path.append(Decimal(marker.si_pid));
  path.append("/fd/"), path.append(Decimal(marker.si_uid));
  const OwnedFd file(sys(SYS_open, path.c_str(), O_RDWR | O_CLOEXEC));
  const auto offset = static_cast<uint64_t>(marker.si_utime);
  const long page = sys(SYS_mmap, 0, kPage, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(),
                        offset / kPage * kPage);
  if (page < 0) return;
  sys(SYS_futex, page + offset % kPage, FUTEX_UNLOCK_PI);
  sys(SYS_munmap, page, kPage);
}

// See have_relay_enter_cwd().
void enter_cwd_if_asked(const siginfo_t& marker) {
  if (marker.si_code != kRuntimeCode || marker.si_utime != 0 || marker.si_stime == 0) return;
  Path path;
  path.assign("/proc/"), path.append(Decimal(marker.si_stime)), path.append("/cwd");
  sys(SYS_chdir, path.c_str());
}

[[noreturn]] void pass_on_signals(pid_t supervisor) {
  sys(SYS_prctl, PR_SET_NAME, kRelayName);
  GroupStandIn group;
  for (siginfo_t info;;) {
    if (sys(SYS_rt_sigtimedwait, &kAllSignals, &info, 0, sizeof kAllSignals) < 0) continue;
    if (info.si_code == SI_TIMER) continue;  // the program's old one; its successor has its own
    unlock_if_asked(info);
    enter_cwd_if_asked(info);
    if (info.si_code == kRuntimeCode && info.si_pid == 0 && info.si_utime != 0)
      hold_exit_of_relay(supervisor, info.si_utime, static_cast<pid_t>(info.si_stime));
    if (info.si_code == kRuntimeCode && info.si_pid == 0 && info.si_uid != 0) {
      sys(SYS_setpgid, 0, 0);
      group.stand_for(static_cast<pid_t>(info.si_uid));
    }
    if (info.si_code == SI_USER && group.pass_on(info.si_signo)) continue;
    // If it has had to stay in the group, the successor gets time to log a copy of its own.
    constexpr timespec kTimeForCopy = to_span(20 * kMillisecond);
    if (info.si_code != kRuntimeCode && sys(SYS_getpgid, 0) != supervisor)
      sys(SYS_nanosleep, &kTimeForCopy, 0);
    const auto me = static_cast<pid_t>(sys(SYS_getpid));
    deliver_note({.kind = Note::Kind::relayed, .asker = me, .relayed = info});
  }
}

}  // namespace

extern "C" [[gnu::used, noreturn]] void start_relay(RelayStart how, pid_t supervisor) {
  static_assert(kRuntimeFd == kNotesFd + 1 && kExitHoldFd == kRuntimeFd + 1);
  sys(SYS_close_range, 0, kNotesFd - 1, 0);
  sys(SYS_close_range, kExitHoldFd + 1, ~0u, 0);
  // Or its execve would tell of a mutex that its successor, under the same id, has taken since.
  if (how == RelayStart::rolled_back) sys(SYS_set_robust_list, 0, 3 * sizeof(void*));
  if (how == RelayStart::rolled_back) end_mutex_watcher();
  // A process that was stopped in execve has no Program yet to say whether it has any.
  const itimerval stopped{};
  for (int which = 0; which < 3; which++) sys(SYS_setitimer, which, &stopped, 0);
  leave_group(supervisor);
  if (how == RelayStart::rolled_back) hand_over_pending_signals();
  if (how == RelayStart::exited && drop_memory()) pass_on_signals(supervisor);
  const char* const arguments[] = {kRelayName, kRelayOption, nullptr};
  sys(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);  // only the first thread had it
  if (!shows_cwd()) sys(SYS_chdir, "/");
  if (sys(SYS_getppid) == supervisor)
    sys(SYS_execveat, kRuntimeFd, "", arguments, &arguments[2], AT_EMPTY_PATH);
  sys(SYS_exit_group, 0);
  __builtin_unreachable();
}

enum class Through { first_relay, all_relays };

static void send_through(Through which, siginfo_t marker) {
  const uint64_t question = ++job().questions;
  marker.si_signo = kWakeSignal;
  marker.si_code = kRuntimeCode;
  marker.si_ptr = reinterpret_cast<void*>(question);
  {
    const JobLock lock;
    for (Relay& relay : process().relays) {
      if (relay.is_stuck || (which == Through::first_relay && relay.pid != process().pid)) continue;
      if (sys(SYS_rt_sigqueueinfo, relay.pid, kWakeSignal, &marker) == 0)
        relay.owed_marker = question;
    }
  }
  retry_on_restart([] {
    return retry_until_ready([]() -> long {
      const JobLock lock;
      return is_marker_owed(process())
                 ? need_progress("signals to its first pid", process().answers.arrived)
                 : 0;
    });
  });
}

// The kernel hands over the lowest signal first, so ours goes through behind all of the program's.
void await_relayed_signals() { send_through(Through::all_relays, {}); }

void have_relay_unlock(int fd, uint64_t offset) {
  siginfo_t marker{};
  marker.si_pid = program().real_pid;
  marker.si_uid = fd;
  marker.si_utime = static_cast<clock_t>(offset);
  send_through(Through::first_relay, marker);
}

void have_relay_stand_for_group() {
  const auto real = static_cast<pid_t>(sys(SYS_getpgid, 0));
  if (!process().has_relay || process().has_session_keeper || real == process().pid) return;
  siginfo_t marker{};
  marker.si_uid = real;
  send_through(Through::first_relay, marker);
}

void have_relay_enter_cwd() {
  siginfo_t marker{};
  marker.si_stime = thread().real_tid;
  send_through(Through::first_relay, marker);
}

void have_relay_hold_exit(uint64_t ticket) {
  siginfo_t marker{};
  marker.si_utime = static_cast<clock_t>(ticket);
  marker.si_stime = process().pid;
  send_through(Through::all_relays, marker);
}

void run_relay() { pass_on_signals(static_cast<pid_t>(sys(SYS_getppid))); }

void relay_signals(int handle, const GroupStandIn& group) {
  sys(SYS_prctl, PR_SET_NAME, kRelayName);
  const uint64_t relayed = ~kSharedSignals;
  const int signals = static_cast<int>(sys(SYS_signalfd4, -1, &relayed, sizeof relayed, 0));
  for (pollfd sources[] = {{handle, POLLIN}, {signals, POLLIN}}; !sources[0].revents;) {
    sys(SYS_poll, sources, std::size(sources), -1);
    signalfd_siginfo info;
    if (!sources[1].revents || sys(SYS_read, signals, &info, sizeof info) != sizeof info) continue;
    if (!group.pass_on(static_cast<int>(info.ssi_signo)))
      sys(SYS_pidfd_send_signal, handle, info.ssi_signo, 0, 0);
  }
  sys(SYS_exit_group, 0);
  __builtin_unreachable();
}

}  // namespace ahead::run

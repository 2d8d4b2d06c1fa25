#include "run/runtime/syscalls/signals.h"

#include <linux/kcmp.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include "run/runtime/kernel/handler_frame.h"
#include "run/runtime/kernel/hexadecimal.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/sent_signals.h"
#include "run/runtime/kernel/shared_signals.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/syscalls/groups.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/poll.h"
#include "run/runtime/vfs/proc_view.h"

namespace ahead::run {
namespace {

constexpr uint64_t kStops = bit_of(SIGSTOP) | bit_of(SIGTSTP) | bit_of(SIGTTIN) | bit_of(SIGTTOU);

// A group is hung up if it has a stopped member when it is orphaned, which is looked at only as the
// parent's end is released. A stop that comes after that end must not be seen there.
long wait_before_sending(int signal, const char* reason) {
  Position orphaning = 0;
  if (bit_of(signal) & kStops) {
    const JobLock lock;
    orphaning = std::min(job().journal.published(), job().processes.last_orphaning);
  }
  return wait_until_committed(reason, orphaning);
}

// It may merge with a SIGCHLD of ours that has nothing new to tell, and must not be dropped too.
void note_sent_child_signal(Process& target) REQUIRES_JOB_LOCK {
  target.last_other_news = {++target.child_news_count, process().pid, kSentByProgram};
}

// One of the shared signals that came from tgkill would be taken for the runtime's.
siginfo_t as_if_queued(int signal) {
  siginfo_t info{.si_signo = signal, .si_code = SI_QUEUE};
  info.si_pid = program().real_pid;
  info.si_uid = static_cast<uid_t>(sys(SYS_getuid));
  return info;
}

// It concerns nobody else, and a rollback undoes it along with its sender.
long signal_self(pid_t real_tid, int signal) {
  if (signal < 0 || signal > 64 || signal == SIGSYS) return -EINVAL;
  if (signal && bit_of(signal) & kStops) AHEAD_PASS(wait_before_sending(signal, "stopping"));
  if (signal == SIGCHLD) {
    AHEAD_PASS(wait_until_committed("a signal"));  // since no rollback takes the news back
    const JobLock lock;
    note_sent_child_signal(process());
  }
  const bool is_for_caller = real_tid == 0 || real_tid == thread().real_tid;
  if (signal && is_for_caller) AHEAD_PASS(wait_before_raising(signal));
  if (signal && is_for_caller && would_end_process(signal)) {
    AHEAD_PASS(await_saving_before_exit());
    if (process().speculative()) end_process(signal);
  }
  if (signal) process().raised |= bit_of(signal);
  const pid_t me = program().real_pid;
  if (real_tid && signal && bit_of(signal) & kSharedSignals) {
    const siginfo_t info = as_if_queued(signal);
    return sys(SYS_rt_tgsigqueueinfo, me, real_tid, signal, &info);
  }
  return real_tid ? sys(SYS_tgkill, me, real_tid, signal) : sys(SYS_kill, me, signal);
}

// Under the job's lock, so that a rollback finds it either pending or logged.
long take_pending(uint64_t wanted, siginfo_t& got) {
  const timespec at_once{};
  for (bool has_waited = false;; has_waited = true) {
    {
      const JobLock lock;
      const long signal = sys(SYS_rt_sigtimedwait, &wanted, &got, &at_once, sizeof wanted);
      if (signal <= 0 || try_to_log_signal(got, LoggedSignal::Met::by_waiting) || has_waited)
        return signal;
      queue_signal(got, true);
    }
    free_taken_slots();
  }
}

uint64_t kernel_mask_of(int signalfd) {
  Path path;
  path.assign("/proc/thread-self/fdinfo/"), path.append(Decimal(signalfd));
  const OwnedFd file(open_own(path.c_str(), O_RDONLY));
  const std::string_view text(
      path.bytes, std::max(0L, sys(SYS_read, file.get(), path.bytes, sizeof path.bytes)));
  return hexadecimal_after("sigmask:\t", text);
}

// The kernel is not told of the shared signals, or the runtime's own would make it readable.
// It keeps which of them are wanted as the description's F_SETSIG, which a signalfd never uses.
constexpr int kWantsNeither = 60, kSharedShift = 62;
static_assert(kSharedSignals == uint64_t{3} << kSharedShift);

void note_shared_signals(long signalfd, uint64_t given) {
  sys(SYS_fcntl, signalfd, F_SETSIG, kWantsNeither + (given >> kSharedShift));
}

uint64_t mask_of(int signalfd) {
  if (!job().has_changed_signalfd) return descriptor(signalfd).own.offset;
  const uint64_t shared = sys(SYS_fcntl, signalfd, F_GETSIG) - kWantsNeither;
  return (kernel_mask_of(signalfd) & ~kSharedSignals) | shared << kSharedShift;
}

// Adds `more` to the kernel's mask of each signalfd that wants one of `held`. False if none does.
bool set_kernel_masks(uint64_t held, uint64_t more) {
  bool found = false;
  for (int fd = 0; held && fd < program().descriptor_end; fd++) {
    if (!descriptor(fd).reads_signals || !(descriptor(fd).own.offset & held)) continue;
    const uint64_t mask = (mask_of(fd) & ~kSharedSignals) | more;
    found |= sys(SYS_signalfd4, fd, &mask, sizeof mask, 0) >= 0;
  }
  return found;
}

signalfd_siginfo to_record(const siginfo_t& info) {
  signalfd_siginfo record{.ssi_signo = static_cast<uint32_t>(info.si_signo),
                          .ssi_errno = info.si_errno,
                          .ssi_code = info.si_code};
  const bool is_kernels = info.si_code > 0 && info.si_code < SI_KERNEL;
  if (info.si_code == SI_TIMER) {
    record.ssi_tid = info.si_timerid, record.ssi_overrun = info.si_overrun;
  } else if (info.si_code == SI_SIGIO || (is_kernels && info.si_signo != SIGCHLD)) {
    record.ssi_band = info.si_band, record.ssi_fd = info.si_fd;
    return record;
  } else {
    record.ssi_pid = info.si_pid, record.ssi_uid = info.si_uid;
  }
  if (is_kernels) record.ssi_status = info.si_status;
  if (info.si_code < 0) record.ssi_int = info.si_int, record.ssi_ptr = as_word(info.si_ptr);
  return record;
}

// The parent can wait for the news of a SIGCONT as soon as that has been sent, and so before the
// reaper hears of it. A stopped process that is rolled back stops a second time, which must not
// look like a new stop after `fg`.
void withdraw_stop(Process& process) REQUIRES_JOB_LOCK {
  process.stops_again = false;
  if (!process.is_stopped) return;
  process.told_of_continue = true;
  job().processes.stop_or_continue(process, __W_CONTINUED);
}

// What an attempt gives for a signal that must wait, and then be left to the kernel.
constexpr long kByKernel = 1;

// Whether the signal can go by run/state/sent_signals.h. Stopping and continuing cannot be undone.
bool can_be_journaled(int signal) REQUIRES_JOB_LOCK {
  return !(bit_of(signal) & (kStops | kReservedSignals | bit_of(SIGCHLD))) &&
         !(signal == SIGCONT && job().processes.have_stopped);
}

bool can_take_signals(const Process& target) {
  return target.real_pid && !target.is_outside && !target.is_stopped && !target.spawning;
}

// A committed sender uses the kernel, whose signal also ends a process that is waiting for the
// server. But it must neither overtake nor merge with one that went the other way.
bool is_worth_journaling(Process& target, int signal) REQUIRES_JOB_LOCK {
  return !is_committed() || SentSignal::next_for(target) || target.raised & bit_of(signal);
}

long journal_signal(pid_t pid, int signal) REQUIRES_JOB_LOCK {
  Process* target = job().processes.find(pid);
  // Nobody can tell that a signal was sent to a pid that is not in use.
  if (!target) return sys(SYS_kill, pid, 0) == -ESRCH ? -ESRCH : kByKernel;
  if (!can_be_journaled(signal)) return kByKernel;
  if (!target->life.observe(actor())) return need_checkpoint();
  if (target->state != Process::State::running)
    return target->state == Process::State::reaped ? -ESRCH : 0;
  if (!can_take_signals(*target) || !is_worth_journaling(*target, signal)) return kByKernel;
  SentSignal::send(actor(), process().pid, *target, signal);
  return 0;
}

// The kernel cannot tell whether a group of the job's still exists once all its members have ended:
// zombies have no real process, and checkpoints linger. kByKernel for any other group.
long answer_if_ended(pid_t group) REQUIRES_JOB_LOCK {
  Processes& processes = job().processes;
  if (!processes.groups.is_made_by_job(group) || processes.has_newborn_in(group)) return kByKernel;
  bool has_running = false, has_zombie = false, has_seen = true;
  processes.for_each([&](const Process& one) {
    has_running |= one.group == group && one.state == Process::State::running;
    has_zombie |= one.group == group && one.state == Process::State::exited;
  });
  if (has_running) return kByKernel;
  // The job does not know a plain program's children, and an outsider may have the number by now.
  const bool may_have_others =
      processes.have_left ||
      (!processes.find(group) && sys(SYS_getpgid, group) == group && !is_hidden_process(group));
  if (may_have_others && sys(SYS_kill, -processes.groups.real(group), 0) != -ESRCH)
    return kByKernel;
  processes.for_each([&](Process& one) REQUIRES_JOB_LOCK {
    if (one.group == group) has_seen = has_seen && one.life.observe(actor());
  });
  if (!has_seen) return need_checkpoint();
  return has_zombie ? 0 : -ESRCH;
}

// Who is in the group rests on those who have made it, or left it for one of their own.
long observe_members(pid_t group) REQUIRES_JOB_LOCK {
  bool has_seen = true;
  job().processes.for_each([&](Process& one) REQUIRES_JOB_LOCK {
    if (one.group == group || one.former_group == group)
      has_seen = has_seen && one.regrouping.observe(actor());
  });
  return has_seen ? answer_if_ended(group) : need_checkpoint();
}

// As `timeout` sends when the time is up, and test runners do to clean up after each test.
long journal_group_signal(pid_t group, int signal) REQUIRES_JOB_LOCK {
  Processes& processes = job().processes;
  if (!can_be_journaled(signal) || processes.have_left || processes.has_newborn_in(group))
    return kByKernel;
  bool is_known = false, exists = false, is_private = true, has_seen = true, is_worth_it = false;
  processes.for_each([&](Process& member) REQUIRES_JOB_LOCK {
    if (member.group != group) return;
    is_known = true;
    exists |= member.state != Process::State::reaped;
    is_private &= member.is_in_own_group;
    if (member.state != Process::State::running) {
      has_seen = has_seen && member.life.observe(actor());
      return;
    }
    is_private &= can_take_signals(member);
    is_worth_it |= is_worth_journaling(member, signal);
  });
  if (!is_known)
    return sys(SYS_kill, -processes.groups.real(group), 0) == -ESRCH ? -ESRCH : kByKernel;
  if (!is_private || (is_committed() && !is_worth_it)) return kByKernel;
  if (!has_seen) return need_checkpoint();
  processes.for_each([&](Process& member) REQUIRES_JOB_LOCK {
    if (member.group == group && member.state == Process::State::running)
      SentSignal::send(actor(), process().pid, member, signal);
  });
  return exists ? 0 : -ESRCH;
}

// With this code the target knows that a real-time signal was not for its group, and goes on taking
// checkpoints: see stop_cloning_if_sent_by_kill(). Its program sees SI_USER.
long kill_alone(const Process& target, int signal) {
  if (signal >= kFirstRealTimeSignal && !target.is_outside) {
    siginfo_t info = as_if_queued(signal);
    info.si_code = kRelayedUserCode;
    if (sys(SYS_rt_sigqueueinfo, target.real_pid, signal, &info) == 0) return 0;
  }
  return sys(SYS_kill, target.real_pid, signal);
}

// A signal is sent under the job's lock, so that no process dies or stops while holding it.
long signal_other(pid_t pid, int signal) {
  for (;;) {
    if (signal != 0) AHEAD_PASS(wait_before_sending(signal, "a signal"));
    constexpr long kUncommitted = 1;
    const long result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
      Process* target = job().processes.find(pid);
      // The relay of a process that has been forgotten may not be quite dead yet.
      if (!target && !job().processes.find_real(pid) && is_hidden_process(pid)) return -ESRCH;
      if (!target) return sys(SYS_kill, pid, signal);
      if (!target->life.observe(actor())) return need_checkpoint();
      if (signal != 0 && !is_committed()) return kUncommitted;
      if (target->state == Process::State::reaped) return -ESRCH;
      if (signal == SIGSYS) return -EINVAL;
      if (signal && target->is_ending()) return target->send(signal), 0;
      if (signal != 0) await_wakeups();
      if (signal == SIGCONT) withdraw_stop(*target);
      if (signal == SIGCHLD) note_sent_child_signal(*target);
      // It may merge with one that the target has sent itself, and that a rollback takes back.
      if (signal && signal < kFirstRealTimeSignal && target->checkpoint)
        target->checkpoint->signals_due |= bit_of(signal) & target->raised;
      return target->real_pid ? kill_alone(*target, signal) : 0;
    });
    if (result != kUncommitted) return result;
  }
}

long signal_group(pid_t group, int signal) {
  if (signal != 0) AHEAD_PASS(wait_before_sending(signal, "a signal"));
  group = real_group(group);
  const auto own = static_cast<pid_t>(sys(SYS_getpgid, 0));
  const bool includes_us = group == 0 || group == own;
  if (includes_us && (signal == SIGKILL || signal == SIGSTOP))
    return ask_supervisor({.kind = Note::Kind::signal_group, .group = own, .signal = signal},
                          "a signal");
  const JobLock lock;
  if (signal != 0) await_wakeups();
  if (signal == SIGCONT) {
    const pid_t known = job().processes.groups.known(group ?: own);
    job().processes.for_each([&](Process& member) REQUIRES_JOB_LOCK {
      if (member.group == known) withdraw_stop(member);
    });
  }
  return sys(SYS_kill, -group, signal);
}

long take_signal(const uint64_t* set, siginfo_t* info, const timespec* timeout, bool by_signalfd) {
  if (!readable(set) || (timeout && !readable(timeout))) return -EFAULT;
  const uint64_t wanted = *set & ~kReservedSignals;
  timespec left = timeout ? *timeout : timespec{};
  timespec* const limit = timeout ? &left : nullptr;
  redeliver_signals(wanted);
  siginfo_t got;
  long signal = take_pending(wanted, got);
  if (signal == -EAGAIN && held_signals() & *set) {
    AHEAD_PASS(await_verdict());
    got = *take_held_signal(*set);
    signal = got.si_signo;
  } else if (signal == -EAGAIN) {
    thread().about_to_take = *set;
    signal = sleep_in(syscall_args(SYS_rt_sigtimedwait, &wanted, &got, limit, 8), &got, limit);
    thread().about_to_take = 0;
    if (thread().interrupted) thread().shared_signals.was_awaited = *set;
  }
  AHEAD_PASS(signal);

  // Two children have ended, and the first one's SIGCHLD has told of the second. A poll may have
  // found the signalfd readable for the second's, so that one tells it again.
  uint64_t& taken = program().child_news_taken;
  const bool is_news = signal == SIGCHLD && got.si_code == kChildNewsCode;
  if (by_signalfd && is_news && taken > 0 && taken == process().child_news_count) taken--;
  if (!receive_signal(static_cast<int>(signal), got)) return kRestart;
  return give_if_wanted(info, got) ?: signal;
}

}  // namespace

long sys_rt_sigaction(int signal, const SignalAction* action, SignalAction* old, size_t size) {
  if (size != 8) return -EINVAL;
  if ((action && !readable(action)) || (old && !writable(old))) return -EFAULT;
  if (signal == SIGCHLD && action && reaps_children(*action) != process().reaps_automatically) {
    // A child that ends goes by this, and no rollback of ours would bring its status back.
    const auto has_children = [] {
      const JobLock lock;
      const Process& me = process();
      return !me.children.empty() || !me.zombies.empty() || !me.former_children.empty();
    };
    if (has_children()) AHEAD_PASS(wait_until_committed("ignoring children"));
  }
  if (signal == SIGCHLD && action && ignores_stops(*action) && !process().ignores_stops) {
    // Nor would it bring back the news of a stop.
    const auto has_running_children = [] {
      const JobLock lock;
      return !process().children.empty();
    };
    if (has_running_children()) AHEAD_PASS(wait_until_committed("ignoring children"));
  }
  return set_action(signal, action, old);
}

long sys_rt_sigprocmask(int how, const uint64_t* set, uint64_t* old, size_t size) {
  if (size != 8) return -EINVAL;
  if ((set && !readable(set)) || (old && !writable(old))) return -EFAULT;
  if (set && how != SIG_BLOCK && how != SIG_UNBLOCK && how != SIG_SETMASK) return -EINVAL;
  const uint64_t before = apparent_mask();
  // One that came on the way in has been put back for this thread alone, which must not block it.
  if (std::exchange(thread().may_have_deferred, false)) return kRestart;
  if (set)
    set_program_mask(how == SIG_BLOCK ? before | *set : how == SIG_UNBLOCK ? before & ~*set : *set);
  if (old) *old = before & ~bit_of(SIGSYS);
  return 0;
}

long sys_rt_sigpending(uint64_t* set) {
  redeliver_signals(0);
  AHEAD_PASS(sys(SYS_rt_sigpending, set, 8));
  *set = (*set & program_mask() & ~kReservedSignals) | held_signals();
  if (*set & bit_of(SIGCHLD) && process().child_news_count > 0 && !look_for_child_news().serial)
    *set &= ~bit_of(SIGCHLD);
  return 0;
}

long sys_rt_sigsuspend(const uint64_t* mask) { return sys_ppoll(nullptr, 0, nullptr, mask); }

long sys_rt_sigtimedwait(const uint64_t* set, siginfo_t* info, const timespec* timeout) {
  return take_signal(set, info, timeout, false);
}

long sys_signalfd4(int fd, const uint64_t* set, size_t size, int flags) {
  if (!readable(set)) return -EFAULT;
  const uint64_t given = *set, wanted = given & ~kReservedSignals;
  const SyscallArgs call = syscall_args(SYS_signalfd4, fd, &wanted, size, flags);
  if (fd != -1) {
    AHEAD_PASS(pass(call, "", "signalfd"));
    note_shared_signals(fd, given);
    // Others may have the description too, so from now on the kernel is asked.
    job().has_changed_signalfd = true;
    const pid_t me = thread().real_tid;
    for (int same = 0; same < program().descriptor_end; same++) {
      if (descriptor(same).reads_signals &&
          (same == fd || sys(SYS_kcmp, me, me, KCMP_FILE, fd, same) == 0))
        descriptor(same).own.offset = given;
    }
    return fd;
  }
  OwnedFd made(call_now(call));
  note_shared_signals(made.get(), given);
  return install(
      made,
      {.cloexec = (flags & SFD_CLOEXEC) != 0, .reads_signals = true, .own = {.offset = given}});
}

void adopt_if_signalfd(int fd, bool cloexec) {
  const long noted = sys(SYS_fcntl, fd, F_GETSIG) - kWantsNeither;
  if (noted < 0 || noted > 3 || fd >= kMaxDescriptors) return;
  const uint64_t kernels = kernel_mask_of(fd) & ~kSharedSignals;
  if (sys(SYS_signalfd4, fd, &kernels, sizeof kernels, 0) < 0) return;  // it is something else
  job().has_changed_signalfd = true;
  OwnedFd received(fd);
  install(received, {.cloexec = cloexec, .reads_signals = true, .own = {.offset = mask_of(fd)}});
}

ShownSignals::ShownSignals() {
  if (!held_signals()) return;
  block_signals();
  if (!set_kernel_masks(held_signals(), bit_of(kWakeSignal))) return;
  shown_ = held_signals();
  sys(SYS_tgkill, program().real_pid, thread().real_tid, kWakeSignal);
}

ShownSignals::~ShownSignals() {
  if (!shown_) return;
  set_kernel_masks(shown_, 0);
  constexpr uint64_t kToken = bit_of(kWakeSignal);
  const timespec at_once{};
  siginfo_t info;
  if (sys(SYS_rt_sigtimedwait, &kToken, &info, &at_once, sizeof kToken) > 0 &&
      info.si_code != SI_TKILL)
    queue_signal(info, true);
}

// It takes them as sigtimedwait does, which a rollback can make good, and so does not wait.
long read_signals(int fd, std::span<char> room) {
  const std::span records(reinterpret_cast<signalfd_siginfo*>(room.data()),
                          room.size() / sizeof(signalfd_siginfo));
  if (records.empty()) return -EINVAL;
  const uint64_t wanted = mask_of(fd);
  const bool blocks = !(sys(SYS_fcntl, fd, F_GETFL) & O_NONBLOCK);
  size_t count = 0;
  while (count < records.size() && writable(&records[count])) {
    const timespec at_once{};
    siginfo_t info;
    const long signal =
        take_signal(&wanted, &info, blocks && count == 0 ? nullptr : &at_once, true);
    if (signal < 0 && count == 0) return signal == -EINTR && thread().restarts ? kRestart : signal;
    if (signal < 0) break;
    if (give(&records[count], to_record(info)) < 0) break;
    count++;
  }
  return count > 0 ? static_cast<long>(count * sizeof(signalfd_siginfo)) : -EFAULT;
}

long sys_sigaltstack(const stack_t* stack, stack_t* old) {
  const stack_t before = describe_alternate_stack();
  if (stack) AHEAD_PASS(readable(stack) ? set_alternate_stack(*stack) : -EFAULT);
  return give_if_wanted(old, before);
}

long sys_kill(pid_t pid, int signal) {
  if (signal < 0 || signal > 64) return -EINVAL;
  if (pid == process().pid) return signal_self(0, signal);
  if (pid < -1 || pid == 0 || (signal != 0 && pid > 0)) {
    const long journaled = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
      if (pid <= 0) {
        const long answer = observe_members(-pid ?: process().group);
        if (answer != kByKernel || signal == 0) return answer;
      }
      job().processes.have_stopped |= (bit_of(signal) & kStops) != 0;
      return pid > 0 ? journal_signal(pid, signal)
                     : journal_group_signal(-pid ?: process().group, signal);
    });
    if (journaled != kByKernel) {
      AHEAD_PASS(await_verdict());
      attend();  // it may be in the group itself
      return journaled;
    }
  }
  return pid > 0 ? signal_other(pid, signal) : signal_group(-pid, signal);
}

long sys_tgkill(pid_t pid, pid_t tid, int signal) {
  const Thread* ours = pid == process().pid ? find_thread(tid) : nullptr;
  if (ours) return signal_self(ours->real_tid, signal);
  if (pid == process().pid) return -ESRCH;
  if (signal > 0 && signal <= 64 && bit_of(signal) & kSharedSignals) {
    const siginfo_t info = as_if_queued(signal);
    const auto is_of_job = [&] {
      const JobLock lock;
      return job().processes.find(pid) != nullptr;
    };
    if (is_of_job())
      return pass(syscall_args(SYS_rt_tgsigqueueinfo, pid, tid, signal, &info), "ii", "a signal");
  }
  return pass(syscall_args(SYS_tgkill, pid, tid, signal), "ii", "a signal");
}

}  // namespace ahead::run

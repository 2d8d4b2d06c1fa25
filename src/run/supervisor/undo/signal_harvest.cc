#include "run/supervisor/undo/signal_harvest.h"

#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>

#include "base/fd.h"
#include "run/runtime/arch/thread_layout.h"
#include "run/state/job.h"
#include "run/state/relay.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/threads.h"

namespace ahead::run {
namespace {

// Time enough for a program to get back to where it set its handler.
constexpr Time kLongestRedeliveryWait = 5 * kSecond;
constexpr uint64_t kPlain = bit_of(SIGCHLD) | bit_of(SIGKILL) | bit_of(SIGSTOP);

std::string status_of(pid_t pid) {
  const auto status = read_file("/proc/" + std::to_string(pid) + "/status");
  return status ? *status : "";
}

// False if the thread has ended without stopping, as one does that was on its way out already.
bool await_exit_stop(pid_t tid) {
  for (siginfo_t info; ::waitid(P_PID, tid, &info, WEXITED | WSTOPPED | WNOWAIT | __WALL) == 0;) {
    if (info.si_code != CLD_TRAPPED && info.si_code != CLD_STOPPED) break;
    if (info.si_status >> 8 == PTRACE_EVENT_EXIT) return true;
  }
  return false;
}

template <class T>
bool peek(pid_t tid, uintptr_t address, T& object) {
  for (size_t at = 0; at < sizeof object; at += sizeof(long)) {
    if (sys(SYS_ptrace, PTRACE_PEEKDATA, tid, address + at, as_word(&object) + at) < 0)
      return false;
  }
  return true;
}

// The thread must be stopped. Whatever call it was in is not restarted.
void send_to_relay_entry(pid_t tid, RelayStart how) {
  user_regs_struct registers;
  const uint64_t all = ~uint64_t{0};
  if (sys(SYS_ptrace, PTRACE_GETREGS, tid, 0, &registers) < 0) return;
  registers.rip = job().relay_entry;
  registers.rdi = static_cast<uint64_t>(how);
  registers.rsi = job().settings.supervisor;
  registers.orig_rax = all;
  sys(SYS_ptrace, PTRACE_SETREGS, tid, 0, &registers);
  sys(SYS_ptrace, PTRACE_SETSIGMASK, tid, sizeof all, &all);
}

// A relay that could not leave its group gets what is sent to the group, as its successor does.
bool has_own_copy(Process& process, const siginfo_t& info) REQUIRES_JOB_LOCK {
  if (!process.real_pid || ::getpgid(process.pid) != ::getpgid(process.real_pid)) return false;
  if (pending_signals(process.real_pid) & bit_of(info.si_signo)) return true;
  constexpr uint32_t kRecent = 8;
  for (LoggedSignal& logged : process.signal_log) {
    if (process.signals_logged - logged.arrival >= kRecent) continue;
    const bool is_same = logged.signal == info.si_signo && logged.sender == info.si_pid &&
                         logged.code == info.si_code;
    if (is_same && !std::exchange(logged.was_relayed_too, true)) return true;
  }
  return false;
}

}  // namespace

SignalHarvest::SignalHarvest(Process& process, bool may_be_stopping) : process_(process) {
  while (trace_new_threads()) {
  }
  const bool is_in_execve_with_threads = process.handoff && seen_.size() > 1;
  const bool must_stop = may_be_stopping || process.could_be_relay();
  if (!must_stop || traced_.empty() || is_in_execve_with_threads) kill_threads();
}

// True if there were any, and so may be more.
bool SignalHarvest::trace_new_threads() {
  const size_t before = seen_.size();
  for (const pid_t tid : threads_of(process_.real_pid)) {
    if (std::ranges::count(seen_, tid) > 0) continue;
    seen_.push_back(tid);
    // A thread in execve cannot be traced until those that we have traced are gone.
    if (traced_.empty() || !process_.handoff) trace(tid);
  }
  return seen_.size() > before && !traced_.empty();
}

void SignalHarvest::kill_threads() {
  const pid_t pid = process_.real_pid;
  if (process_.handoff) seen_.push_back(pid);  // a thread in execve takes this id
  // Aimed at threads, so that it can be told from an outsider's.
  for (const pid_t tid : seen_) sys(SYS_tgkill, pid, tid, SIGKILL);
  is_killed_ = true;
}

// True once the thread has stopped, and false if it is ending instead. Empty if it is stuck in the
// kernel, as in a call on the mount, where only SIGKILL reaches it.
std::optional<bool> SignalHarvest::await_stop(pid_t tid, Time start) {
  constexpr Time kSpinning = 200 * kMicrosecond, kLongestSleep = 200 * kMillisecond;
  constexpr Time kLongestWait = 2 * kSecond;
  constexpr timespec kPause = to_span(100 * kMicrosecond);
  for (;;) {
    siginfo_t info{};
    if (::waitid(P_PID, tid, &info, WEXITED | WSTOPPED | WNOHANG | WNOWAIT | __WALL) < 0)
      return false;
    if (info.si_status >> 8 == PTRACE_EVENT_STOP && (info.si_status & 0xff) != SIGTRAP)
      plain_ |= bit_of(SIGSTOP);
    if (info.si_pid) return info.si_code == CLD_TRAPPED && info.si_status >> 8 != PTRACE_EVENT_EXIT;
    // It cannot stop in vfork. The child, which it may only just have made, is to go anyway.
    for (const Process& child : process_.children) {
      if (child.spawning && child.real_pid) ::kill(child.real_pid, SIGKILL);
    }
    const Time waited = read_clock() - start;
    if (waited > kLongestSleep && status_of(tid).find("\nState:\tD") != std::string::npos)
      return std::nullopt;
    if (waited > kLongestWait) return std::nullopt;
    if (waited > kSpinning) ::nanosleep(&kPause, nullptr);
  }
}

void SignalHarvest::start_relay() {
  if (is_killed_) return;
  const pid_t pid = process_.real_pid;
  const Time start = read_clock();
  std::vector<pid_t> stopped;
  // Until all have stopped, one may start another.
  for (size_t next = 0; next < traced_.size() || (trace_new_threads() && next < traced_.size());) {
    const pid_t tid = traced_[next++];
    const std::optional<bool> has_stopped = await_stop(tid, start);
    if (!has_stopped) return kill_threads();
    if (*has_stopped) stopped.push_back(tid);
  }
  if (stopped.empty() || !process_.could_be_relay() || (process_.handoff && seen_.size() > 1))
    return kill_threads();

  const pid_t relay = std::ranges::count(stopped, pid) > 0 ? pid : stopped.front();
  for (const pid_t tid : traced_) {
    keep_in_hand(tid);
    if (tid == relay) continue;
    keep_queue(tid, 0);
    send_to_relay_entry(tid, RelayStart::end_thread);
    if (sys(SYS_ptrace, PTRACE_DETACH, tid, 0, 0) < 0 && tid != pid)
      ::waitpid(tid, nullptr, __WALL);
  }
  traced_ = {relay};
  send_to_relay_entry(relay, RelayStart::rolled_back);
  sys(SYS_ptrace, PTRACE_CONT, relay, 0, 0);
}

// False if the relay has been killed from outside first.
bool SignalHarvest::await_handover() {
  const pid_t tid = traced_.front();
  for (siginfo_t info;; sys(SYS_ptrace, PTRACE_CONT, tid, 0, 0)) {
    if (::waitid(P_PID, tid, &info, WEXITED | WSTOPPED | WNOWAIT | __WALL) < 0 ||
        info.si_code != CLD_TRAPPED || info.si_status >> 8 == PTRACE_EVENT_EXIT)
      return false;
    if (info.si_status == SIGSTOP) plain_ |= bit_of(SIGSTOP);
    if (info.si_status != SIGTRAP) continue;
    user_regs_struct registers{};
    sys(SYS_ptrace, PTRACE_GETREGS, tid, 0, &registers);
    for (uint64_t i = 0; i < registers.rsi; i++) {
      if (siginfo_t pending; peek(tid, registers.rdi + i * sizeof pending, pending)) keep(pending);
    }
    if (registers.rsi < kMostHandedOver) break;
  }
  if (plain_ & bit_of(SIGSTOP)) ::kill(process_.real_pid, SIGCONT);
  return sys(SYS_ptrace, PTRACE_DETACH, tid, 0, 0) == 0;
}

// From here on the thread takes no signal, unless it has just stopped to tell us of one.
void SignalHarvest::trace(pid_t tid) {
  if (sys(SYS_ptrace, PTRACE_SEIZE, tid, 0, PTRACE_O_TRACEEXIT) < 0) {
    if (status_of(tid).find("\nState:\tT") != std::string::npos) plain_ |= bit_of(SIGSTOP);
    return;
  }
  traced_.push_back(tid);
  sys(SYS_ptrace, PTRACE_INTERRUPT, tid, 0, 0);
  siginfo_t info;
  if (sys(SYS_ptrace, PTRACE_GETSIGINFO, tid, 0, &info) < 0) return;
  const bool is_event = info.si_code > 0xff;
  if (!is_event) keep(info);
  if (is_event && info.si_signo != SIGTRAP) plain_ |= bit_of(SIGSTOP);
}

void SignalHarvest::keep(const siginfo_t& info) {
  if (info.si_signo <= 0 || is_runtime_signal(info)) return;
  plain_ |= bit_of(info.si_signo) & kPlain;
  process_.keep_queued(info);
}

// Only a tracer is told who sent each signal, and how often.
void SignalHarvest::keep_queue(pid_t tid, uint32_t which) {
  siginfo_t info;
  for (__ptrace_peeksiginfo_args next{.flags = which, .nr = 1};
       sys(SYS_ptrace, PTRACE_PEEKSIGINFO, tid, &next, &info) > 0; next.off++)
    keep(info);
}

// One that the kernel has handed over, and the thread has not logged yet.
void SignalHarvest::keep_in_hand(pid_t tid) {
  user_regs_struct registers;
  if (sys(SYS_ptrace, PTRACE_GETREGS, tid, 0, &registers) < 0) return;
  PutOffSignals put_off{};
  peek(tid, registers.gs_base + THREAD_PUT_OFF, put_off);
  const auto first = reinterpret_cast<uintptr_t>(put_off.first);
  const size_t bytes = std::min(put_off.count, kMaxHeldSignals) * sizeof(siginfo_t);
  for (size_t at = 0; at < bytes; at += sizeof(siginfo_t)) {
    if (siginfo_t info; peek(tid, first + at, info)) keep(info);
  }
  for (const int field : {THREAD_AWAITED, THREAD_IN_HAND}) {
    uintptr_t address = 0;
    peek(tid, registers.gs_base + field, address);
    if (field == THREAD_IN_HAND && std::ranges::count(job().signal_entries, registers.rip) > 0)
      address = registers.rsi;
    if (field == THREAD_IN_HAND && registers.rip == job().signal_is_back) continue;
    if (siginfo_t info; address && address - first >= bytes && peek(tid, address, info)) keep(info);
  }
}

uint64_t SignalHarvest::finish() {
  const pid_t pid = process_.real_pid;
  if (!is_killed_ && await_handover()) {
    process_.has_relay = true;
    return plain_;
  }
  bool copied = false;
  // The first thread cannot end until the others have been reaped.
  std::ranges::partition(traced_, [&](pid_t tid) { return tid != pid; });
  for (const pid_t tid : traced_) {
    while (await_exit_stop(tid)) {
      keep_in_hand(tid);
      keep_queue(tid, 0);
      if (!std::exchange(copied, true)) keep_queue(tid, PTRACE_PEEKSIGINFO_SHARED);
      if (sys(SYS_ptrace, PTRACE_CONT, tid, 0, 0) == 0 && tid == pid) break;
    }
    if (tid != pid) ::waitpid(tid, nullptr, __WALL);
  }
  const uint64_t pending = pending_signals(pid) & ~kReservedSignals & ~process_.raised;
  return plain_ | (copied ? pending & kPlain : pending);
}

void pass_on_relayed(pid_t relay, siginfo_t info) {
  const int signal = info.si_signo;
  // What the kernel sends comes from the relay's old timers or its terminal, unless it is SIGIO.
  const bool is_for_owner = info.si_code > 0 && (signal == SIGIO || signal == SIGURG);
  const bool has_sender = names_sender(info) && info.si_pid != job().settings.supervisor;
  if (is_runtime_signal(info) ||
      (signal == SIGCHLD && (!has_sender || info.si_code == kChildNewsCode)))
    return;

  const JobLock lock;
  Process* process = job().processes.find(relay);
  if (!process) return;
  // When a terminal is hung up, only the leader of its session is told.
  const bool is_for_leader = process->has_session_keeper && info.si_code == SI_KERNEL &&
                             (signal == SIGHUP || signal == SIGCONT);
  if (!(has_sender || is_for_owner || is_for_leader) || has_own_copy(*process, info)) return;
  if (!process->real_pid || process->is_ending() || process->is_outside || !has_sender)
    return process->send(signal);
  if (info.si_code == SI_USER || info.si_code == SI_TKILL) info.si_code = kRelayedUserCode;
  await_wakeups();
  sys(SYS_rt_sigqueueinfo, process->real_pid, signal, &info);
}

// Only a tracer can see where a pending signal is from without taking it. The job's lock keeps the
// reaper from taking the news of the tracee's stop.
bool has_signal_from_key(pid_t clone, int signal) {
  if (!(pending_signals(clone) & bit_of(signal))) return false;
  if (sys(SYS_ptrace, PTRACE_SEIZE, clone, 0, 0) < 0) return false;  // a debugger has it
  sys(SYS_ptrace, PTRACE_INTERRUPT, clone, 0, 0);
  siginfo_t stop{}, info{};
  ::waitid(P_PID, clone, &stop, WEXITED | WSTOPPED | WNOWAIT | __WALL);
  __ptrace_peeksiginfo_args next{.flags = PTRACE_PEEKSIGINFO_SHARED, .nr = 1};
  while (sys(SYS_ptrace, PTRACE_PEEKSIGINFO, clone, &next, &info) > 0 && info.si_signo != signal)
    next.off++;
  sys(SYS_ptrace, PTRACE_DETACH, clone, 0, stop.si_status == SIGSTOP ? SIGSTOP : 0);
  return info.si_signo == signal && is_from_key(info);
}

uint64_t signals_of(pid_t pid, std::string_view label) {
  const std::string status = status_of(pid);
  const size_t at = status.find(label);
  return at == status.npos ? 0 : std::strtoull(&status[at + label.size()], nullptr, 16);
}

uint64_t pending_signals(pid_t pid) { return signals_of(pid, "ShdPnd:"); }

void send_overdue_signals(Time now) {
  job().processes.for_each([&](Process& process) REQUIRES_JOB_LOCK {
    if (!process.awaiting_redelivery || !process.real_pid ||
        now < process.redelivery_planned_at + kLongestRedeliveryWait)
      return;
    // See hasten_redelivery(). It has until our next look to get out of its sigaction.
    if (std::exchange(process.redelivery_planned_at, now - kLongestRedeliveryWait) == 0) return;
    await_wakeups();
    for (uint64_t awaiting = process.awaiting_redelivery.exchange(0); awaiting;) {
      const size_t slot = process.oldest_signal_of(awaiting);
      awaiting &= ~slot_bit(slot);
      siginfo_t info = process.signal_log[slot].describe();
      if (!is_serial(info.si_errno)) continue;
      if (info.si_code >= 0 || info.si_code == SI_TKILL) info.si_code = kRelayedUserCode;
      sys(SYS_rt_sigqueueinfo, process.real_pid, info.si_signo, &info);
    }
  });
}

}  // namespace ahead::run

#include "run/supervisor/undo/signal_harvest.h"

#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>

#include "base/fd.h"
#include "base/proc.h"
#include "run/runtime/arch/thread_layout.h"
#include "run/state/job.h"
#include "run/state/relay.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/stops.h"
#include "run/supervisor/threads.h"
#include "run/supervisor/undo/outsiders_settings.h"

namespace ahead::run {
namespace {

// Time enough for a program to get back to where it set its handler.
constexpr Time kLongestRedeliveryWait = 5 * kSecond;
constexpr uint64_t kCatchableStops = bit_of(SIGTSTP) | bit_of(SIGTTIN) | bit_of(SIGTTOU);
constexpr uint64_t kPlain = bit_of(SIGCHLD) | bit_of(SIGKILL) | bit_of(SIGSTOP);

// False if the thread has ended without stopping, as one does that was on its way out already.
bool await_exit_stop(pid_t tid) {
  for (siginfo_t info; ::waitid(P_PID, tid, &info, WEXITED | WSTOPPED | WNOWAIT | __WALL) == 0;) {
    if (info.si_code != CLD_TRAPPED && info.si_code != CLD_STOPPED) break;
    if (info.si_status >> 8 == PTRACE_EVENT_EXIT) return true;
  }
  return false;
}

bool is_dead_thread(pid_t tid) {
  siginfo_t info{};
  return ::waitid(P_PID, tid, &info, WEXITED | WNOHANG | WNOWAIT | __WALL) < 0 ||
         (info.si_pid && info.si_code != CLD_TRAPPED);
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

// It must be stopped.
void note_settings_of_later_thread(pid_t real_tid, Process& process) REQUIRES_JOB_LOCK {
  user_regs_struct registers;
  struct {
    pid_t tid, rest_of_word;
  } known;
  if (sys(SYS_ptrace, PTRACE_GETREGS, real_tid, 0, &registers) < 0 ||
      !peek(real_tid, registers.gs_base + THREAD_TID, known))
    return;
  LastSettings settings;
  settings.read_from(real_tid);
  note_settings_of_thread(process, known.tid, settings);
}

// A fork ends soon, and the kernel then writes the child's pid into the job's memory.
bool sleeps_in_call_other_than_fork(pid_t tid) {
  const auto call = read_file("/proc/" + std::to_string(tid) + "/syscall");
  return !call ||
         !(call->starts_with("running") || call->starts_with(std::to_string(SYS_clone) + " "));
}

// A call that it is in could then put its result there after the rollback.
bool may_store_to_region(const Process& process) REQUIRES_JOB_LOCK {
  for (const Region& region : job().regions.all()) {
    const Grant* const grant = region.grant_of(process);
    if (grant && grant->access == Access::write) return true;
  }
  return false;
}

}  // namespace

SignalHarvest::SignalHarvest(Process& process, pid_t clone)
    : process_(&process), pid_(process.real_pid), clone_(clone) {
  while (trace_new_threads()) {
  }
  if (traced_.empty() || (process.handoff && seen_.size() > 1)) kill_threads();
}

// True if there were any, and so may be more.
bool SignalHarvest::trace_new_threads() {
  const size_t before = seen_.size();
  for (const pid_t tid : threads_of(pid_)) {
    if (std::ranges::count(seen_, tid) > 0) continue;
    seen_.push_back(tid);
    // A thread in execve cannot be traced until those that we have traced are gone.
    if (traced_.empty() || !process_->handoff) trace(tid);
  }
  return seen_.size() > before && !traced_.empty();
}

void SignalHarvest::kill_threads() {
  if (process_->handoff) seen_.push_back(pid_);  // a thread in execve takes this id
  // Aimed at threads, so that it can be told from an outsider's.
  for (const pid_t tid : seen_) sys(SYS_tgkill, pid_, tid, SIGKILL);
  outcome_ = Outcome::dying;
}

SignalHarvest::Halt SignalHarvest::await_stop(pid_t tid, Time start) {
  constexpr Time kSpinning = 200 * kMicrosecond, kLongestSleep = 200 * kMillisecond;
  constexpr timespec kPause = to_span(100 * kMicrosecond);
  for (;;) {
    siginfo_t info{};
    if (::waitid(P_PID, tid, &info, WEXITED | WSTOPPED | WNOHANG | WNOWAIT | __WALL) < 0)
      return Halt::ending;
    if (info.si_status >> 8 == PTRACE_EVENT_STOP && (info.si_status & 0xff) != SIGTRAP)
      plain_ |= bit_of(SIGSTOP);
    if (info.si_pid) {
      const bool lives = info.si_code == CLD_TRAPPED && info.si_status >> 8 != PTRACE_EVENT_EXIT;
      return lives ? Halt::stopped : Halt::ending;
    }
    // It cannot stop in vfork. The child, which it may only just have made, is to go anyway.
    for (const Process& child : process_->children) {
      if (child.spawning && child.real_pid) ::kill(child.real_pid, SIGKILL);
    }
    const Time waited = read_clock() - start;
    if (waited > kLongestSleep && sleeps_in_call_other_than_fork(tid)) return Halt::stuck;
    if (waited > kSpinning) ::nanosleep(&kPause, nullptr);
  }
}

void SignalHarvest::start_relay() {
  if (outcome_ == Outcome::dying) return;
  const Time start = read_clock();
  std::vector<pid_t> stopped;
  // Until all have stopped, one may start another.
  for (size_t next = 0; next < traced_.size() || (trace_new_threads() && next < traced_.size());) {
    const pid_t tid = traced_[next++];
    const Halt halt = await_stop(tid, start);
    if (halt == Halt::stuck) outcome_ = Outcome::stuck;
    if (halt == Halt::stopped) stopped.push_back(tid);
  }
  for (const pid_t tid : stopped) {
    if (tid != pid_) note_settings_of_later_thread(tid, *process_);
  }
  const bool is_stuck = outcome_ == Outcome::stuck;
  if ((is_stuck ? may_store_to_region(*process_) : stopped.empty()) ||
      (process_->handoff && seen_.size() > 1))
    return kill_threads();
  if (is_stuck) return;
  stop_clone_likewise();
  if (clone_ > 0) stops_in_clone_ = pending_signals(clone_) & kCatchableStops;
  send_threads_away(stopped);
}

// The old process is still in its group, and keeps any SIGCONT that comes before the clone has
// stopped. One that comes later reaches the clone itself, or its relay. So none is lost.
void SignalHarvest::stop_clone_likewise() {
  const bool is_stopped = plain_ & bit_of(SIGSTOP);
  if (clone_ <= 0 || !(is_stopped || process_->is_stopped)) return;
  // It may have stopped with its group, and the reaper have taken the news of that.
  ::kill(clone_, SIGCONT);
  ::kill(clone_, SIGSTOP);
  constexpr timespec kPause = to_span(100 * kMicrosecond);
  // The reaper is to tell the parent of the stop, unless it has done so for the old process.
  const int options = WSTOPPED | WNOHANG | (process_->is_stopped ? 0 : WNOWAIT);
  for (siginfo_t info{}; ::waitid(P_PID, clone_, &info, options) == 0 && !info.si_pid;) {
    if (pending_signals(clone_) & bit_of(SIGCONT) || status_number_of(clone_, "TracerPid")) break;
    ::nanosleep(&kPause, nullptr);
  }
  // The old process has been continued, and the reaper has yet to hear of that.
  if (!is_stopped) ::kill(clone_, SIGCONT);
  has_stopped_clone_ = is_stopped;
}

void SignalHarvest::send_threads_away(const std::vector<pid_t>& stopped) {
  const pid_t relay = std::ranges::count(stopped, pid_) > 0 ? pid_ : stopped.front();
  for (const pid_t tid : traced_) {
    keep_in_hand(tid);
    if (tid == relay) continue;
    keep_queue(tid, 0);
    send_to_relay_entry(tid, RelayStart::end_thread);
    if (sys(SYS_ptrace, PTRACE_DETACH, tid, 0, 0) < 0 && tid != pid_)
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
    if (info.si_status == SIGSTOP) plain_ |= bit_of(SIGSTOP), was_continued_ = false;
    if (info.si_status != SIGTRAP) continue;
    user_regs_struct registers{};
    sys(SYS_ptrace, PTRACE_GETREGS, tid, 0, &registers);
    for (uint64_t i = 0; i < registers.rsi; i++) {
      siginfo_t pending;
      if (!peek(tid, registers.rdi + i * sizeof pending, pending)) continue;
      keep(pending);
      was_continued_ |= pending.si_signo == SIGCONT;
    }
    if (registers.rsi < kMostHandedOver) break;
  }
  if (plain_ & bit_of(SIGSTOP)) continue_quietly(pid_, tid);
  return sys(SYS_ptrace, PTRACE_DETACH, tid, 0, 0) == 0;
}

// From here on the thread takes no signal, unless it has just stopped to tell us of one.
void SignalHarvest::trace(pid_t tid) {
  if (sys(SYS_ptrace, PTRACE_SEIZE, tid, 0, PTRACE_O_TRACEEXIT) < 0) {
    if (const auto status = ProcStatus::read(tid); status && status->state() == 'T')
      plain_ |= bit_of(SIGSTOP);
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
  kept_.push_back(info);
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

void SignalHarvest::read_signals_at_exit() {
  bool copied = false;
  // The first thread cannot end until the others have been reaped.
  std::ranges::partition(traced_, [&](pid_t tid) { return tid != pid_; });
  for (const pid_t tid : traced_) {
    while (await_exit_stop(tid)) {
      keep_in_hand(tid);
      keep_queue(tid, 0);
      if (!std::exchange(copied, true)) keep_queue(tid, PTRACE_PEEKSIGINFO_SHARED);
      if (sys(SYS_ptrace, PTRACE_CONT, tid, 0, 0) == 0 && tid == pid_) break;
    }
    if (tid != pid_) ::waitpid(tid, nullptr, __WALL);
  }
  const uint64_t pending = pending_signals(pid_) & ~kReservedSignals & ~process_->raised;
  plain_ |= copied ? pending & kPlain : pending;
}

uint64_t SignalHarvest::finish() {
  if (outcome_ == Outcome::relay && !await_handover()) outcome_ = Outcome::dying;
  if (outcome_ == Outcome::dying) read_signals_at_exit();
  if (outcome_ == Outcome::stuck) {
    pending_when_stuck_ = pending_signals(pid_) & kSignalsThatMerge;
    plain_ |= pending_when_stuck_ & ~process_->raised;
  }
  Process& process = *std::exchange(process_, nullptr);
  for (const siginfo_t& info : std::exchange(kept_, {})) {
    // A SIGCONT during the rollback discards the clone's own copy, but would not discard ours.
    if (!(stops_in_clone_ & bit_of(info.si_signo)) || is_serial(info.si_errno))
      process.keep_queued(info);
  }
  if (!has_stopped_clone_) return plain_;
  if (was_continued_) {
    ::kill(clone_, SIGCONT);
  } else {
    drop_queued_stops(process);
  }
  return plain_ & ~bit_of(SIGSTOP);
}

// The reaper has taken the news of any stop meanwhile, but only a stopped tracee has a siginfo.
std::optional<std::vector<siginfo_t>> SignalHarvest::finish_late() {
  std::erase_if(traced_, is_dead_thread);
  std::vector<pid_t> stopped;
  for (const pid_t tid : traced_) {
    siginfo_t info;
    if (sys(SYS_ptrace, PTRACE_GETSIGINFO, tid, 0, &info) < 0) return std::nullopt;
    if (info.si_code >> 8 != PTRACE_EVENT_EXIT) stopped.push_back(tid);
  }
  if (!stopped.empty()) {
    send_threads_away(stopped);
    if (await_handover()) return std::move(kept_);
  }
  return let_die(), std::nullopt;  // the reaper will tell of its end
}

bool SignalHarvest::let_die() {
  std::erase_if(traced_, [](pid_t tid) {
    return sys(SYS_ptrace, PTRACE_DETACH, tid, 0, 0) == 0 || is_dead_thread(tid);
  });
  return traced_.empty();
}

void drop_queued_stops(Process& process) {
  for (QueuedSignal& queued : process.queued) {
    if (queued.info.si_signo != SIGTSTP && !asks_for_terminal(queued.info.si_signo)) continue;
    process.queued.remove(queued);
    job().heap.destroy(queued);
  }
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

uint64_t pending_signals(pid_t pid) { return signals_of(pid, "ShdPnd"); }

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

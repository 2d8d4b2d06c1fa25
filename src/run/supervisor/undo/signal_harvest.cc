#include "run/supervisor/undo/signal_harvest.h"

#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>

#include "base/fd.h"
#include "run/runtime/arch/thread_layout.h"
#include "run/state/job.h"

namespace ahead::run {
namespace {

// Time enough for a program to get back to where it set its handler.
constexpr Time kLongestRedeliveryWait = 5 * kSecond;
constexpr uint64_t kPlain = bit_of(SIGCHLD) | bit_of(SIGKILL) | bit_of(SIGSTOP);

std::vector<pid_t> threads_of(pid_t pid) {
  std::vector<pid_t> threads;
  std::error_code error;
  std::filesystem::directory_iterator task("/proc/" + std::to_string(pid) + "/task", error), end;
  for (; task != end; task.increment(error)) threads.push_back(std::stoi(task->path().filename()));
  return threads;
}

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

}  // namespace

SignalHarvest::SignalHarvest(Process& process) : process_(process) {
  const pid_t pid = process.real_pid;
  std::vector<pid_t> tried;
  for (size_t before = SIZE_MAX; before != tried.size();) {
    before = tried.size();
    for (const pid_t tid : threads_of(pid)) {
      if (std::ranges::count(tried, tid) > 0) continue;
      tried.push_back(tid);
      // A thread in execve cannot be traced until those that we have traced are gone.
      if (traced_.empty() || !process.handoff) trace(tid);
    }
    if (traced_.empty()) break;
  }
  if (process.handoff) tried.push_back(pid);  // that thread takes this id
  // Aimed at threads, so that it can be told from an outsider's.
  for (const pid_t tid : tried) sys(SYS_tgkill, pid, tid, SIGKILL);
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
  if (info.si_signo <= 0 || bit_of(info.si_signo) & kReservedSignals) return;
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
  for (const int field : {THREAD_AWAITED, THREAD_IN_HAND}) {
    uintptr_t address = 0;
    peek(tid, registers.gs_base + field, address);
    if (field == THREAD_IN_HAND && registers.rip == job().signal_entry) address = registers.rsi;
    if (siginfo_t info; address && peek(tid, address, info)) keep(info);
  }
}

uint64_t SignalHarvest::finish() {
  const pid_t pid = process_.real_pid;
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

uint64_t pending_signals(pid_t pid) {
  constexpr std::string_view kLabel = "ShdPnd:";
  const std::string status = status_of(pid);
  const size_t at = status.find(kLabel);
  return at == status.npos ? 0 : std::strtoull(&status[at + kLabel.size()], nullptr, 16);
}

void send_overdue_signals(Time now) {
  job().processes.for_each([&](Process& process) REQUIRES_JOB_LOCK {
    if (!process.awaiting_redelivery || !process.real_pid ||
        now < process.redelivery_planned_at + kLongestRedeliveryWait)
      return;
    await_wakeups();
    for (uint32_t awaiting = process.awaiting_redelivery.exchange(0); awaiting;
         awaiting &= awaiting - 1) {
      siginfo_t info = process.signal_log[std::countr_zero(awaiting)].describe();
      info.si_code = SI_QUEUE;  // no other origin may be given to another process
      sys(SYS_rt_sigqueueinfo, process.real_pid, info.si_signo, &info);
    }
  });
}

}  // namespace ahead::run

#include "supervisor/rescue.h"

#include <sys/ptrace.h>

#include <filesystem>

#include "base/fd.h"
#include "job/job.h"

namespace ahead {
namespace {

// Threads stop one after another, so any one tells.
bool is_stopping(pid_t pid, const std::string& status) {
  const auto says_stopped = [](const std::string& text) {
    return text.find("\nState:\tT") != text.npos;
  };
  if (status.find("\nThreads:\t1\n") != status.npos) return says_stopped(status);
  std::error_code error;
  std::filesystem::directory_iterator task("/proc/" + std::to_string(pid) + "/task", error), end;
  for (; task != end; task.increment(error)) {
    const auto text = read_file(task->path() / "status");
    if (text && says_stopped(*text)) return true;
  }
  return false;
}

// Only a tracer is told who sent each signal, and how often. False if we may not be one.
bool copy_queue(Process& process) {
  const pid_t pid = process.real_pid;
  if (sys(SYS_ptrace, PTRACE_SEIZE, pid, 0, 0) < 0) return false;
  sys(SYS_ptrace, PTRACE_INTERRUPT, pid, 0, 0);
  const Time deadline = read_clock() + 200 * kMillisecond;  // a parent in vfork does not stop
  for (__ptrace_peeksiginfo_args next{.flags = PTRACE_PEEKSIGINFO_SHARED, .nr = 1};;) {
    siginfo_t info;
    const long found = sys(SYS_ptrace, PTRACE_PEEKSIGINFO, pid, &next, &info);
    if (found == 0) return true;
    if (found < 0 && read_clock() > deadline) return false;
    if (found < 0) {
      sys(SYS_sched_yield);
      continue;
    }
    next.off++;
    const int serial = std::exchange(info.si_errno, 0);
    const bool logged =
        serial != 0 &&
        process.arrivals[static_cast<unsigned>(serial) % kMaxArrivals].serial == serial;
    if (logged || info.si_signo == SIGSTOP || !from_outside(info, pid)) continue;
    QueuedSignal& queued = job().heap.make<QueuedSignal>();
    queued.info = info;
    process.queued.push(queued);
  }
}

}  // namespace

uint64_t rescue_signals(Process& process) {
  const auto status = read_file("/proc/" + std::to_string(process.real_pid) + "/status");
  const size_t at = status ? status->find("ShdPnd:") : std::string::npos;
  if (at == std::string::npos) return 0;
  const uint64_t pending = std::strtoull(status->c_str() + at + 7, nullptr, 16);
  const uint64_t stopped = is_stopping(process.real_pid, *status) ? bit_of(SIGSTOP) : 0;

  constexpr uint64_t kPlain = bit_of(SIGCHLD) | bit_of(SIGKILL) | bit_of(SIGSTOP);
  const bool copied = pending & ~kPlain && !(pending & bit_of(SIGKILL)) && copy_queue(process);
  return stopped | (pending & ~process.raised & (copied ? kPlain : ~uint64_t{0}));
}

}  // namespace ahead

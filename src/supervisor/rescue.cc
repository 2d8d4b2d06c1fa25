#include "supervisor/rescue.h"

#include <sys/ptrace.h>

#include <filesystem>

#include <sys/wait.h>
#include <algorithm>
#include <vector>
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

// All of them, since any may be ending or in vfork. None if we may not be their tracer.
std::vector<pid_t> stop_threads(pid_t pid) {
  std::vector<pid_t> traced;
  std::error_code error;
  std::filesystem::directory_iterator task("/proc/" + std::to_string(pid) + "/task", error), end;
  for (; task != end; task.increment(error)) {
    const pid_t tid = std::stoi(task->path().filename());
    if (sys(SYS_ptrace, PTRACE_SEIZE, tid, 0, 0) < 0) continue;
    sys(SYS_ptrace, PTRACE_INTERRUPT, tid, 0, 0);
    traced.push_back(tid);
  }
  return traced;
}

// Only a tracer is told who sent each signal, and how often. False if the thread has not stopped.
bool peek_queue(Process& process, pid_t tid) {
  for (__ptrace_peeksiginfo_args next{.flags = PTRACE_PEEKSIGINFO_SHARED, .nr = 1};; next.off++) {
    siginfo_t info;
    const long found = sys(SYS_ptrace, PTRACE_PEEKSIGINFO, tid, &next, &info);
    if (found <= 0) return found == 0;
    process.keep_queued(info);
  }
}

bool copy_queue(Process& process) {
  const std::vector<pid_t> traced = stop_threads(process.real_pid);
  const Time deadline = read_clock() + 200 * kMillisecond;
  bool copied = false;
  while (!traced.empty() && !copied && read_clock() < deadline) {
    sys(SYS_sched_yield);
    copied = std::ranges::any_of(traced, [&](pid_t tid) { return peek_queue(process, tid); });
  }
  // The process cannot end until its other threads have been reaped.
  ::kill(process.real_pid, SIGKILL);
  for (const pid_t tid : traced) {
    for (int status;
         tid != process.real_pid && ::waitpid(tid, &status, __WALL) == tid && WIFSTOPPED(status);) {
    }
  }
  return copied;
}

std::string status_of(pid_t pid) {
  const auto status = read_file("/proc/" + std::to_string(pid) + "/status");
  return status ? *status : "";
}

uint64_t pending_in(const std::string& status) {
  constexpr std::string_view kLabel = "ShdPnd:";
  const size_t at = status.find(kLabel);
  return at == status.npos ? 0 : std::strtoull(&status[at + kLabel.size()], nullptr, 16);
}

}  // namespace

uint64_t pending_signals(pid_t pid) { return pending_in(status_of(pid)); }

uint64_t rescue_signals(Process& process) {
  const std::string status = status_of(process.real_pid);
  const uint64_t pending = pending_in(status);
  const uint64_t stopped = is_stopping(process.real_pid, status) ? bit_of(SIGSTOP) : 0;

  constexpr uint64_t kPlain = bit_of(SIGCHLD) | bit_of(SIGKILL) | bit_of(SIGSTOP);
  const bool copied = pending & ~kPlain && !(pending & bit_of(SIGKILL)) && copy_queue(process);
  return stopped | (pending & ~process.raised & (copied ? kPlain : ~uint64_t{0}));
}

}  // namespace ahead

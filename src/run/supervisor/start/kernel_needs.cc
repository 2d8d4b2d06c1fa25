#include "run/supervisor/start/kernel_needs.h"

#include <fcntl.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <vector>

#include "run/state/job.h"

namespace ahead::run {
namespace {

bool takes_filter_flags(long flags) {
  return sys(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, nullptr) == -EFAULT;
}

bool tells_mounts_apart() {
  struct statx root {};
  return sys(SYS_statx, AT_FDCWD, "/", AT_STATX_DONT_SYNC, STATX_MNT_ID, &root) == 0 &&
         root.stx_mask & STATX_MNT_ID && root.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT;
}

// Each call has no effect, and gets an answer that only the real thing gives.
std::vector<const char*> missing_features() {
  epoll_event event{};
  const std::pair<const char*, bool> features[] = {
      {"seccomp filters", takes_filter_flags(SECCOMP_FILTER_FLAG_SPEC_ALLOW)},
      {"SECCOMP_FILTER_FLAG_TSYNC_ESRCH", takes_filter_flags(SECCOMP_FILTER_FLAG_TSYNC_ESRCH)},
      {"pidfd_send_signal", sys(SYS_pidfd_send_signal, -1, 0, nullptr, 0) == -EBADF},
      {"pidfd_open", sys(SYS_pidfd_open, -1, 0) == -EINVAL},
      {"openat2", sys(SYS_openat2, -1, nullptr, nullptr, 0) == -EINVAL},
      {"faccessat2", sys(SYS_faccessat2, -1, "", -1, 0) == -EINVAL},
      {"mount ids in statx", tells_mounts_apart()},
      {"close_range", sys(SYS_close_range, 1, 0, 0) == -EINVAL},
      {"epoll_pwait2", sys(SYS_epoll_pwait2, -1, &event, 1, nullptr, nullptr, 0) == -EBADF},
      {"MADV_POPULATE_WRITE", sys(SYS_madvise, nullptr, 0, MADV_POPULATE_WRITE) == 0}};
  std::vector<const char*> missing;
  for (const auto& [name, works] : features) {
    if (!works) missing.push_back(name);
  }
  return missing;
}

// A rollback traces the process that it replaces, to keep its pid and its signals. Yama, SELinux or
// a seccomp filter may forbid that. The child sends no SIGCHLD, and a debugger of ours does not get
// to it first. It shares no memory, since it is killed at any instant, and may hold a sanitizer's
// lock.
bool may_trace_children() {
  const auto child = static_cast<pid_t>(sys(SYS_clone, CLONE_FILES | CLONE_UNTRACED, 0, 0, 0, 0));
  if (child == 0) {
    const timespec longest = to_span(10 * kSecond);
    sys(SYS_nanosleep, &longest, 0);
    sys(SYS_exit_group, 0);
  }
  if (child < 0) return true;  // the job will say what it makes of that
  const bool is_allowed = sys(SYS_ptrace, PTRACE_SEIZE, child, 0, 0) == 0;
  ::kill(child, SIGKILL);
  while (::waitpid(child, nullptr, __WALL) < 0 && errno == EINTR) {
  }
  return is_allowed;
}

}  // namespace

std::string what_the_kernel_lacks() {
  if (sys(kInsideJobCall, 0) == 0) return "";  // the runtime itself refuses some of these
  const std::vector<const char*> missing = missing_features();
  std::string text;
  for (size_t i = 0; i < missing.size(); i++) {
    text += i == 0 ? "this kernel lacks " : i + 1 < missing.size() ? ", " : " and ";
    text += missing[i];
  }
  return !text.empty() || may_trace_children() ? text : "this system forbids ptrace of a child";
}

}  // namespace ahead::run

#include "run/runtime/syscalls/limits.h"

#include "run/runtime/kernel/kept_limits.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/signals.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/syscalls/processes.h"
#include "run/runtime/syscalls/signals.h"

namespace ahead::run {
namespace {

// Empty for a process outside the job, whose limits are all the kernel's.
std::optional<KeptLimits> kept_limits_of(pid_t pid) {
  const JobLock lock;
  const Process* named = job().processes.find(pid);
  return named && !named->is_outside ? std::optional(named->limits) : std::nullopt;
}

// Another process's change has been confirmed, so no rollback takes it back.
void keep_core_limit(pid_t pid, rlimit limit) {
  const JobLock lock;
  Process* named = job().processes.find(pid);
  if (!named) return;
  named->limits.core = limit;
  if (named == &process()) return;
  for (Checkpoint* one = named->checkpoint; one; one = one->earlier) one->saved.limits.core = limit;
}

// See set_program_mask(), which each other thread calls when it is reminded.
void unblock_faults() {
  set_program_mask(apparent_mask());
  const siginfo_t reminder{.si_signo = kFreezeSignal, .si_code = kRuntimeCode};
  for (const Thread& other : program().threads) {
    if (&other != &thread())
      sys(SYS_rt_tgsigqueueinfo, program().real_pid, other.real_tid, kFreezeSignal, &reminder);
  }
}

}  // namespace

long sys_prlimit64(pid_t pid, int resource, const rlimit* wanted, rlimit* before) {
  const bool own = pid == 0 || find_thread(pid);
  if (wanted && !readable(wanted)) return -EFAULT;
  if (own && resource == RLIMIT_NOFILE) {
    note_own_setting(syscall_args(SYS_prlimit64, pid, resource, wanted));
    return change_file_limit(wanted, before);
  }
  const auto find_kept = [&] { return own ? process().limits : kept_limits_of(pid); };
  const rlimit asked = wanted ? *wanted : rlimit{};
  if (asked.rlim_cur > asked.rlim_max) return -EINVAL;
  const rlimit real = find_kept() ? limit_for_kernel(resource, asked) : asked;
  rlimit old;
  AHEAD_PASS(
      sys_set_own(syscall_args(SYS_prlimit64, pid, resource, wanted ? &real : nullptr, &old)));
  // Another process may have been rolled back during the call.
  const std::optional<KeptLimits> kept = find_kept();
  if (resource == RLIMIT_FSIZE) learn_size_limit();
  if (resource == RLIMIT_CORE && wanted) keep_core_limit(own ? process().pid : pid, asked);
  if (own && resource == RLIMIT_CORE && asked.rlim_cur > 0) unblock_faults();
  return give_if_wanted(before, kept ? limit_for_program(resource, old, *kept) : old);
}

void learn_size_limit() {
  rlimit limit;
  sys(SYS_getrlimit, RLIMIT_FSIZE, &limit);
  program().size_limit =
      limit.rlim_cur == RLIM_INFINITY ? std::nullopt : std::optional(limit.rlim_cur);
}

long refuse_oversize() {
  AHEAD_PASS(await_verdict());
  sys_tgkill(process().pid, thread().tid, SIGXFSZ);
  return -EFBIG;
}

}  // namespace ahead::run

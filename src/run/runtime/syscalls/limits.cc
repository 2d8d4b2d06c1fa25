#include "run/runtime/syscalls/limits.h"

#include "run/runtime/kernel/core_limit.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/mm/leases.h"
#include "run/runtime/syscalls/processes.h"
#include "run/runtime/syscalls/signals.h"

namespace ahead::run {
namespace {

// What the runtime maps in every process comes on top of the program's limit.
rlim_t allowance_for(int resource) {
  constexpr rlim_t kPrivateBytes = 64 * kMiB;
  if (resource == RLIMIT_AS)
    return kJobBytes + job().settings.index_bytes + sizeof(LeaseUses) + kPrivateBytes;
  return resource == RLIMIT_DATA ? kPrivateBytes : 0;
}

long change_memory_limit(int resource, const rlimit* wanted, rlimit* before) {
  if (wanted && !readable(wanted)) return -EFAULT;
  const rlim_t allowance = allowance_for(resource);
  const auto to_kernel = [&](rlim_t limit) { return std::max(limit, limit + allowance); };
  const auto to_program = [&](rlim_t limit) {
    return limit == RLIM_INFINITY ? limit : limit - std::min(limit, allowance);
  };
  rlimit real{}, old;
  if (wanted) real = {to_kernel(wanted->rlim_cur), to_kernel(wanted->rlim_max)};
  AHEAD_PASS(sys(SYS_prlimit64, 0, resource, wanted ? &real : nullptr, &old));
  return give_if_wanted(before, {to_program(old.rlim_cur), to_program(old.rlim_max)});
}

}  // namespace

long sys_prlimit64(pid_t pid, int resource, const rlimit* wanted, rlimit* before) {
  const bool own = pid == 0 || find_thread(pid);
  if (own && allowance_for(resource) > 0) return change_memory_limit(resource, wanted, before);
  if (resource == RLIMIT_CORE) {
    if (own) return change_core_limit(wanted, before);
    // Only that process knows its limit.
    if (const JobLock lock; job().processes.find(pid)) return -EPERM;
  }
  if (resource == RLIMIT_NOFILE && wanted && readable(wanted) && wanted->rlim_cur < kHiddenFdEnd)
    break_own_leases();
  if (own && resource == RLIMIT_NOFILE) return change_file_limit(wanted, before);
  const long result = sys_set_own(syscall_args(SYS_prlimit64, pid, resource, wanted, before));
  if (resource == RLIMIT_FSIZE) learn_size_limit();
  return result;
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

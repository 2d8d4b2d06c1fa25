#include "run/runtime/kernel/core_limit.h"

#include <sys/mman.h>
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/program.h"
#include "wire/local/lease_table.h"

namespace ahead::run {
namespace {

// The kernel pipes a core to a collector whatever the limit, unless that is exactly one byte.
long forbid_core_file(rlim_t hard) {
  const rlimit real{std::min<rlim_t>(hard, 1), hard};
  return sys(SYS_setrlimit, RLIMIT_CORE, &real);
}

}  // namespace

void take_over_core_limit() {
  sys(SYS_getrlimit, RLIMIT_CORE, &program().core_limit);
  forbid_core_file(program().core_limit.rlim_max);
}

long change_core_limit(const rlimit* wanted, rlimit* before) {
  if (wanted && !readable(wanted)) return -EFAULT;
  const rlimit old = program().core_limit;
  if (wanted) {
    if (wanted->rlim_cur > wanted->rlim_max) return -EINVAL;
    AHEAD_PASS(forbid_core_file(wanted->rlim_max));
    program().core_limit = *wanted;
  }
  return give_if_wanted(before, old);
}

void allow_core_file() {
  // The job's shared memory, the cache's index and the uses of leases, which lie in a row, would
  // add 4 GiB. If the last are not mapped, the call fails, but has marked the others.
  sys(SYS_madvise, kJobAddress, kJobBytes + job().settings.index_bytes + sizeof(LeaseUses),
      MADV_DONTDUMP);
  sys(SYS_setrlimit, RLIMIT_CORE, &program().core_limit);
}

}  // namespace ahead::run

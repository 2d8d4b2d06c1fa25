#include "run/runtime/kernel/core_limit.h"

#include <sys/mman.h>
#include "run/runtime/kernel/kept_limits.h"
#include "run/runtime/kernel/program.h"
#include "wire/local/lease_table.h"

namespace ahead::run {

void take_over_core_limit() {
  sys(SYS_getrlimit, RLIMIT_CORE, &process().limits.core);
  const rlimit real = limit_for_kernel(RLIMIT_CORE, process().limits.core);
  sys(SYS_setrlimit, RLIMIT_CORE, &real);
}

void allow_core_file() {
  // The job's shared memory, the cache's index and the uses of leases, which lie in a row, would
  // add 4 GiB. If the last are not mapped, the call fails, but has marked the others.
  sys(SYS_madvise, kJobAddress, kJobBytes + job().settings.index_bytes + sizeof(LeaseUses),
      MADV_DONTDUMP);
  rlimit real{};
  sys(SYS_getrlimit, RLIMIT_CORE, &real);
  const rlimit wanted = limit_for_program(RLIMIT_CORE, real, process().limits);
  sys(SYS_setrlimit, RLIMIT_CORE, &wanted);
}

}  // namespace ahead::run

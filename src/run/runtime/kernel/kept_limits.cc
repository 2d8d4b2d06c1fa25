#include "run/runtime/kernel/kept_limits.h"

#include "run/state/job.h"
#include "wire/local/lease_table.h"

namespace ahead::run {
namespace {

// What the runtime maps in every process.
rlim_t allowance_for(int resource) {
  constexpr rlim_t kPrivateBytes = 64 * kMiB;
  if (resource == RLIMIT_AS)
    return kJobBytes + job().settings.index_bytes + sizeof(LeaseUses) + kPrivateBytes;
  return resource == RLIMIT_DATA ? kPrivateBytes : 0;
}

}  // namespace

rlimit limit_for_program(int resource, rlimit real, const KeptLimits& kept) {
  // Each of these holds unless an outsider has set the limit since.
  if (resource == RLIMIT_CORE && real.rlim_cur == limit_for_kernel(resource, real).rlim_cur)
    real.rlim_cur = std::min(kept.core.rlim_cur, real.rlim_max);
  if (resource == RLIMIT_NOFILE && real.rlim_max == kHiddenFdEnd)
    real.rlim_max = kept.hard_files.value_or(kHiddenFdEnd);
  for (rlim_t* limit : {&real.rlim_cur, &real.rlim_max}) {
    if (*limit != RLIM_INFINITY) *limit -= std::min(*limit, allowance_for(resource));
  }
  return real;
}

rlimit limit_for_kernel(int resource, rlimit wanted) {
  // The kernel pipes a core to a collector whatever the limit, unless that is exactly one byte.
  if (resource == RLIMIT_CORE) wanted.rlim_cur = std::min<rlim_t>(wanted.rlim_max, 1);
  for (rlim_t* limit : {&wanted.rlim_cur, &wanted.rlim_max})
    *limit = std::max(*limit, *limit + allowance_for(resource));
  return wanted;
}

}  // namespace ahead::run

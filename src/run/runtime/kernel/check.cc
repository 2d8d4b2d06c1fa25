// What AHEAD_CHECK does in the runtime. See run/state/failure.h.
#include "base/check.h"

#include "run/runtime/kernel/program.h"

void ahead::check_failed(const char* condition, const char* file, int line) {
  using namespace run;
  job().failure.report({"internal error at ", file, ":", Decimal(line), ": ", condition});
  sys(SYS_exit_group, 125);
  __builtin_unreachable();
}

// Processor time. The kernel starts a checkpoint's at zero, so what came before is added.
#pragma once

#include <sys/resource.h>
#include <sys/times.h>

#include "runtime/core/program.h"

namespace ahead {

void add_usage(rusage& sum, const rusage& more);
Time processor_time(const rusage& usage);
rusage own_usage();
// What a clone comes to cost if the process goes on to dirty every page that it has.
uint64_t private_memory();

long sys_clock_gettime(clockid_t clock, timespec* time);
long sys_getrusage(int who, rusage* usage);
long sys_times(tms* times);

}  // namespace ahead

// Processor time. The kernel starts a checkpoint's at zero, so what came before is added.
#pragma once

#include <sys/resource.h>
#include <sys/times.h>

#include "run/runtime/kernel/program.h"

namespace ahead::run {

void add_usage(rusage& sum, const rusage& more);
Time processor_time(const rusage& usage);
rusage own_usage();
struct Footprint {
  // kProcessCost stands for those of an ordinary small process.
  uint64_t sparse_page_tables() const {
    return page_tables - std::min(page_tables, 2 * kProcessCost);
  }
  uint64_t whole_cost() const { return bytes + sparse_page_tables() + kProcessCost; }

  uint64_t bytes = 0;   // what a clone comes to cost if the process goes on to dirty every page
  uint64_t faults = 0;  // so far
  uint64_t page_tables = 0;  // in bytes, which a clone costs from the start
  Time system_time = 0;      // so far
};
Footprint footprint();

// A clock of processor time has the id of its process or thread in its number.
clockid_t real_clock(clockid_t clock);
long sys_clock_gettime(clockid_t clock, timespec* time);
long sys_getrusage(int who, rusage* usage);
long sys_times(tms* times);

}  // namespace ahead::run

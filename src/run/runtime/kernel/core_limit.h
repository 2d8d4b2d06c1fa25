// A core file is output, and some crashes cannot be caught: a stack overflow, or a fault while its
// signal is blocked. So the kernel's limit allows no core file until a crash has been confirmed,
// and the program's limit is kept in its KeptLimits.
#pragma once

#include <sys/resource.h>

namespace ahead::run {

// At the start of the job.
void take_over_core_limit();
void allow_core_file();

}  // namespace ahead::run

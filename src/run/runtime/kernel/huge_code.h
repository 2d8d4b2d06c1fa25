// Once a job has started some processes, it has a copy of the runtime's code in a huge page: see
// supervisor/start/huge_pages.cc. That costs a new address space one fault rather than 15 to 20.
#pragma once

#include <sys/mman.h>

#include "run/state/job.h"

extern "C" const char __executable_start[];

namespace ahead::run {

// The copy takes the place of the same bytes that are running. A new program does this first, so it
// calls nothing far away. So does an older one before it forks, since its children and checkpoints
// inherit no page tables for code: the first shell of a job is the parent of most of the rest.
[[gnu::always_inline]] inline void use_huge_code() {
  static bool has_tried = false;  // in this address space
  if (!job().has_runtime_code || has_tried) return;
  sys(SYS_mmap, __executable_start, kHugePage, PROT_READ | PROT_EXEC, MAP_SHARED | MAP_FIXED,
      kJobFd, kRuntimeCodeOffset);
  has_tried = true;
}

}  // namespace ahead::run

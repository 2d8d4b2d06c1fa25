// After `cat original`, a job believes in a copy that the reader of its relayed output may never
// have taken: see CopiedOutput::first_lost.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Whether the call would remove, replace or overwrite a file.
bool may_destroy(const SyscallArgs& call);

// Before a call that is left to the kernel, with its real paths and descriptors. If it may destroy,
// this waits for output_known_to_all(), and ends the job if relayed output has been lost.
long spare_original(const SyscallArgs& call);

// News of output that has been made can also travel through the kernel, or by an object that has
// gone since, and neither has a stamp. So whoever destroys anything counts as having heard of it.
Streamed output_known_to_all();

}  // namespace ahead::run

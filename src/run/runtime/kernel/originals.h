// After `cat original`, a job believes in a copy that the reader of its relayed output may never
// have taken: see CopiedOutput::first_lost.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Whether the call would remove, replace or overwrite a file.
bool may_destroy(const SyscallArgs& call);

// Before a call that is left to the kernel, with its real paths and descriptors. Ends the job if
// such output has been lost, and the call may destroy.
void spare_original(const SyscallArgs& call);

}  // namespace ahead::run

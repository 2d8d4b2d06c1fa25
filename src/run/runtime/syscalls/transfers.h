// A call that blocks on a pipe, socket or terminal goes on as Linux's would, whatever the runtime
// does meanwhile.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Linux ends a blocking write short only for a signal that the program handles. Here its channel
// may turn real, or the runtime's own signal may come: Thread::was_cut_short. This makes the rest
// of such a call, or of a recv with MSG_WAITALL, and returns how much has been moved in all.
long finish_transfer(const SyscallArgs& call, size_t done);

}  // namespace ahead::run

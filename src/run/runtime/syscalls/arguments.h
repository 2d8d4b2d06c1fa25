// Checks a system call's arguments as the kernel would, before the call's handler sees them.
//
// The kernel never sees most calls on the share or on the job's own pipes, so nothing else would
// refuse an unknown flag, a negative length or a descriptor that was opened with O_PATH. One table
// lists these constraints for every call, in the order in which Linux tests them, so that a call
// with two faults reports the same one. A handler may rely on them.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Returns 0, or the error that the call must give. It neither guesses nor waits.
long check_arguments(const SyscallArgs& call);

}  // namespace ahead::run

// Some calls are many, and an argument says which. As in the table of calls, only those that are
// listed run ahead: they ask for a setting, or change what a checkpoint restores. The rest wait.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// The filter traps any higher advice. This one is MADV_COLLAPSE.
inline constexpr int kLastOrdinaryAdvice = 25;

// Leaves prctl, arch_prctl, madvise, socket, getsockopt, or an ioctl of /dev/null or its like, to
// the kernel.
long pass_by_option(const SyscallArgs& call);

}  // namespace ahead::run

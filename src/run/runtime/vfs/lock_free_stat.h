// The commonest look-up, which the threads of a process make side by side: a path of plain names,
// of which the job has changed nothing.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Needs no lock. Empty unless the call is such a stat.
std::optional<long> try_lock_free_stat(const SyscallArgs& call);

}  // namespace ahead::run

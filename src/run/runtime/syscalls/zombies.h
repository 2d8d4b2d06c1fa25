// A zombie of the job has no real process, so the kernel cannot be asked about it.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// For a call that has given ESRCH. If it names such a zombie, this is Linux's answer.
long answer_for_zombie(const SyscallArgs& call);

}  // namespace ahead::run

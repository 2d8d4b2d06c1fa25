// Linux's own asynchronous I/O, as fio, QEMU and databases use it. The kernel does all of it.
//
// No clone inherits a context, so the process takes no checkpoint from then on. A file that it
// names in a request is handed over, as to a plain program: see hand_over.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_io_setup(const SyscallArgs& call);
long sys_io_submit(const SyscallArgs& call);

}  // namespace ahead::run

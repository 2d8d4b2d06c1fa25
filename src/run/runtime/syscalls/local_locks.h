// Taking and testing locks on local files. See run/state/local_locks.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// The process's own fcntl locks. Any close of a descriptor of that local file would end them.
bool has_kernel_locks_on(FileId file);
// False if the locks of the process, or else of the open file, must be left to the kernel.
bool can_hold_locks(int fd, bool by_process);
// `lock` needs only its flags, mode and range. A test that finds a conflict gives -EAGAIN.
long lock_local(int fd, Mutation lock, bool by_process, bool waits,
                struct flock* conflict = nullptr);
// Before something that keeps the description open beyond the job's knowledge, such as a mapping.
long leave_unlocking_to_kernel(int fd);

}  // namespace ahead::run

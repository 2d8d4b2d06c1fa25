// While a pipe's bytes pass through the job's memory, the kernel's pipe is empty. An outsider who
// opened it through /proc/PID/fd would read nothing, and would not count as a writer. No mode keeps
// root out, so the job's processes hold placeholders, whose open gives ENXIO to everybody. The
// supervisor keeps the real ends until the pipe turns real (run/state/pipe.h).
//
// A call of the job's own that reaches such a descriptor, by its number or through /proc, borrows
// the real end for its duration. So the kernel still answers stat, readlink, statfs and chmod.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

inline bool stands_in_for_pipe(int fd) {
  return own_pipe(fd) && own_pipe(fd)->kind == Pipe::Kind::pipe;
}

// For one of the caller's own placeholders: gives `target` the status that the pipe was made with.
// False if that may have changed, or if the call needs more than the status.
bool recall_pipe_status(int fd, Target& target);
// Makes `target.anchor` the real end behind `entry`, which is a descriptor of that process. It does
// nothing unless the descriptor is a pipe's placeholder.
long borrow_real_end(pid_t holder, const Descriptor& entry, Target& target);

}  // namespace ahead::run

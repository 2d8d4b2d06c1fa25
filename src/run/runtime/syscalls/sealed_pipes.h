// While a pipe's bytes pass through the job's memory, the kernel's pipe is empty and has every
// checkpoint for a writer. An outsider who opened it through /proc/PID/fd would read nothing, and
// would not count as a writer. So it is *sealed*: its mode allows nobody but root to open it, until
// it turns real. The job's own processes see the usual mode.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

inline constexpr mode_t kSealedPipeMode = S_ISVTX, kUsualPipeMode = S_IRUSR | S_IWUSR;

inline long seal_pipe(int fd) { return sys(SYS_fchmod, fd, kSealedPipeMode); }

// A mode that the program has given it stays.
inline void unseal_pipe(int fd) {
  struct stat status;
  if (sys(SYS_fstat, fd, &status) == 0 && status.st_mode == (S_IFIFO | kSealedPipeMode))
    sys(SYS_fchmod, fd, kUsualPipeMode);
}

// Whether it is one of this job's, reached by a descriptor or through /proc.
inline bool is_sealed_pipe(const Target& target) {
  return !target.in_share && target.status.st_mode == (S_IFIFO | kSealedPipeMode) &&
         (target.fd >= 0 ? own_pipe(target.fd) && own_pipe(target.fd)->kind == Pipe::Kind::pipe
                         : target.proc.real_pid != 0);
}

}  // namespace ahead::run

// The limits of setrlimit that the kernel alone would get wrong. See also kernel/core_limit.h.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

namespace ahead::run {

long sys_prlimit64(pid_t pid, int resource, const rlimit* wanted, rlimit* before);

// At the start of the job, and whenever it may have changed.
void learn_size_limit();
// Held writes and those to the share never pass the kernel's check. As there, this raises SIGXFSZ
// and gives -EFBIG.
long refuse_oversize();

}  // namespace ahead::run

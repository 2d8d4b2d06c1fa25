// splice and its like. Where the pipe is the job's own, they copy, and so can be undone as reads
// and writes can. Otherwise they wait, and the kernel makes them.
#pragma once

#include <sys/uio.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_splice(int from, int64_t* from_offset, int to, int64_t* to_offset, size_t count,
                unsigned flags);
long sys_tee(int from, int to, size_t count, unsigned flags);
long sys_vmsplice(int fd, iovec* parts, size_t count, unsigned flags);

}  // namespace ahead::run

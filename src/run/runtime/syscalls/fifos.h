// FIFOs in the job's $TMPDIR, such as GNU make's job server. Any other is the kernel's.
//
// Such a FIFO is a Pipe, found by its inode, with one end for each open(). The kernel's FIFO is
// left alone until an open has been confirmed. Then the supervisor opens it too, and if an outsider
// turns up there, the FIFO turns real: see run/supervisor/output/channels.h.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// Returns a descriptor, or kUseMount if the kernel is to open it.
long open_own_fifo(Target& target, int flags);

}  // namespace ahead::run

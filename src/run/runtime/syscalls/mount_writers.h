// A process's part in run/state/mount_writers.h.
#pragma once

#include "run/runtime/kernel/upcalls.h"

namespace ahead::run {

// Comes before a file is opened for writing through this mount. Gives -EROFS if the kernel does.
// Unless the caller then installs a descriptor or starts over, it must call stop_writing_mounts().
long start_writing_mount(ShareMount::Id mount);

}  // namespace ahead::run

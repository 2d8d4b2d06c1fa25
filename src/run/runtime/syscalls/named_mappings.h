#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// sys_mmap(), after which it notes what the range is to be called: see vfs/proc_maps.h.
long map_and_name(void* address, size_t length, int protection, int flags, int fd, int64_t offset);

}  // namespace ahead::run

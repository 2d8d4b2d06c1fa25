// A working folder in the share is the runtime's own affair: entering it for real would cost a
// round trip, and it may not exist yet.
#pragma once

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {

// `path` is how the program named it, if it did.
long enter_folder(Target& folder, const char* path);
long get_cwd(Path& path);

}  // namespace ahead::run

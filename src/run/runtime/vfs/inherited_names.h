// What /proc calls a file or folder of the share that the job has inherited.
//
// The kernel has the descriptor, but it hears nothing of the job's renames, and a mount whose
// daemon has ended hears of none at all. So the path that it gives may be another file's by now.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// For a link in /proc/PID/fd that is not followed. It does nothing for any other descriptor.
void note_if_inherited_from_share(const Descriptor& file, Target& link);
// Takes the kernel's text of such a link, and leaves a path that leads to `file` or to nothing.
long correct_inherited_path(const SharedFile& file, Path& text);

}  // namespace ahead::run

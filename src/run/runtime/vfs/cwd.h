// A working folder in the share is the runtime's own affair: entering it for real would cost a
// round trip, and it may not exist yet.
#pragma once

#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {

// `path` is how the program named it, if it did.
long enter_folder(Target& folder, const char* path);
long get_cwd(Path& path);
// The servers keep no name for a removed folder. So the job remembers the one by which it last
// opened, entered, moved or removed each, as the kernel does.
void note_folder_name(const Target& folder, const Target* moved_to = nullptr);
// As /proc shows a folder of the share that has been removed.
long get_removed_cwd(Path& path);

// Enters it by its name if that still leads there, since the kernel's getcwd and /proc go by the
// name that was used.
long enter_share_folder(Ino folder, const Path& name);
// Only that. It needs no Job, which a launcher lacks.
bool enter_by_name(Ino folder, const Path& name);

// For a process that has begun to listen. If it leads a session it is a server, which other jobs
// may ask about: Bazel's client restarts a server whose /proc/PID/cwd is not the workspace. From
// now on the kernel has its true working folder, also at its first pid if it has been rolled back,
// at the price of a wait for each chdir.
void show_cwd_if_server();

}  // namespace ahead::run

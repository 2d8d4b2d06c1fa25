// Linux refuses some of what the modes allow, so that nobody can mislead another user's program
// with a name in /tmp: see fs.protected_symlinks, _regular, _fifos and _hardlinks in proc(5). The
// runtime follows links and opens files by itself, which would pass those rules by. So it picks out
// the rare calls that a rule could concern, and the kernel, which knows its own settings, decides
// those.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// These give the kernel's error if it would not follow the link. `is_last` says that nothing but
// slashes comes after it. A local link is at `path` from `base`, unless its name is held.
long check_local_link(int base, const char* path, bool is_held, FileId id, bool is_last);
long check_share_link(const Target& link, bool is_last);

// 1 if the kernel might refuse O_CREAT for this file or FIFO, which exists.
long might_refuse_to_create(const Target& target);
// For such a file of the share: waits, and gives -EACCES if it does.
long check_creation_on_mount(const Target& target, int flags, mode_t mode);

// 1 if the kernel might refuse to give this file another name, though the share's rules would not.
long might_refuse_to_link(Target& target);

}  // namespace ahead::run

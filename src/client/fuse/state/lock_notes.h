// Keeps a locked file's note (see HeldLocks) up to date with the file's bystanders.
#pragma once

#include "client/fuse/state/request.h"

namespace ahead::client::mount {

// Before the taker is told that it has a lock through this handle.
Status note_lock(Request& request, Handle& handle, bool is_writers);
// Before the open that has made this handle is answered.
void note_open_beside_locks(MountState& mount, Handle& opened);

}  // namespace ahead::client::mount

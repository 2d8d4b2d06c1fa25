// The folder on which the share is mounted. Without a mount it is an empty local folder, where
// programs find none of their files, and what they write vanishes under the next mount. So a dead
// mount, which fails every call, stays until the new one is ready.
#pragma once

#include <fuse_lowlevel.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace ahead::client::mount {

bool is_dead_mount(const std::string& path);
// libfuse takes such a path for the device of a mount that has been made already.
inline bool is_device_of_mount(const std::string& path) { return path.starts_with("/dev/fd/"); }

// Creates the folder if need be.
Status prepare_mount_point(const std::string& path);

// Mounts the session there, in place of a mount whose daemon has died. EBUSY if that cannot be done
// in one step. The other arguments are those of the session's options. True if the bare folder is
// known to refuse writes.
Result<bool> mount_session(fuse_session* session, const std::string& path,
                           const std::string& source, const std::vector<const char*>& flags);
// Whether a daemon that is not root's could replace a dead mount there.
bool can_replace_dead_mount(const std::string& path);
// `device` is the mount's. Somebody else may have unmounted it already.
// With `should_stay` it is left as a dead mount.
void end_session(fuse_session* session, const std::string& path, dev_t device, bool should_stay);

}  // namespace ahead::client::mount

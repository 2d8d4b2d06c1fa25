// The plain mount's part of `ahead status`.
#pragma once

#include <sys/types.h>

#include <functional>

#include "client/cache/index.h"
#include "wire/protocol/status.h"

namespace ahead::client {

// Its `file` is still only the name within that inode, or empty.
struct UnplacedWait {
  Ino ino{};
  MountWait wait;
};

// There is one mount in a process. An empty source ends its use. For any thread.
void set_source_of_mount_waits(std::function<std::vector<UnplacedWait>(uid_t)> source);

// The paths come from the cache alone, since the servers may be what is waited for.
std::vector<MountWait> mount_waits_of(uid_t user, const Index& index);

}  // namespace ahead::client

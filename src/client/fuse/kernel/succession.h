// Lets a daemon execute itself again without a moment in which the mount point gives errors.
//
// The kernel's side of the old mount must go, with all that it has cached. So the next run makes a
// new mount, as after a crash. But the old connection stays open meanwhile, and calls that resolve
// a path on it wait. Once the new mount is in place they get ESTALE, at which Linux resolves the
// path once more. Only a call that starts from a directory of the old mount fails.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace ahead::client::mount::succession {

// These four are for the run that ends, on any thread.
void begin();
bool has_begun();
// For another process's request that is about to fail untried. True if the next run will answer it.
bool hold(uint64_t request, uint32_t opcode);
// Once nothing reads the mount's `device` any more. It stays open through execve.
Status pass_on(int device);

// For the next run, before it looks at the mount point. It does nothing in a first run.
void take_over(const std::string& mount_point);

}  // namespace ahead::client::mount::succession

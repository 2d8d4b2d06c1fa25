// statfs of the share: see fs/free_space.h.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

long describe_share(const Target& file, struct statfs& answer);

}  // namespace ahead::run

#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// For SEEK_DATA or SEEK_HOLE: where the next of those begins. kUseMount if it is better to wait.
long find_edge_in_share(Descriptor& file, uint64_t offset, int whence);

}  // namespace ahead::run

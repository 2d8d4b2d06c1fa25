#pragma once

#include "base/config/command_line.h"
#include "fs/inode.h"

namespace ahead::tools {

// The root that the options of `ahead volume create` describe, without its number or parent.
Result<Inode> new_root(const Arguments& arguments);

}  // namespace ahead::tools

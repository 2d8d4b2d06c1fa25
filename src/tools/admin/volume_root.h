#pragma once

#include "base/config/command_line.h"
#include "fs/inode.h"

namespace ahead::tools {

// The root that the options of `ahead volume create` describe, without its number or parent.
Result<Inode> new_root(const Arguments& arguments);
// A root keeps none of the rights of the empty folder that it replaces, if there is one.
Status check_nothing_opens(const Arguments& arguments, const Inode& replaced);

}  // namespace ahead::tools

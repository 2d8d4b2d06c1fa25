// A FUSE node's number is its Ino. But the kernel keeps a folder in one place only, and would move
// it, with everyone whose working folder it is. So an inode may have further nodes, called aliases:
// one under kByInodeFolder, and stand-ins for while the kernel has yet to move it.
#pragma once

#include "client/fuse/request.h"

namespace ahead::client::mount {

inline constexpr auto kByInodeNode = static_cast<fuse_ino_t>(kByInodeIno);

// 0 is the inode's own node. Those from 1 to kStandIns are its stand-ins.
using Alias = uint32_t;
inline constexpr Alias kStandIns = 511, kByInodeAlias = kStandIns + 1;

// All three are safe on any thread.
fuse_ino_t node_for(Ino ino, Alias alias);
Ino ino_of(fuse_ino_t node);
Alias alias_of(fuse_ino_t node);

}  // namespace ahead::client::mount

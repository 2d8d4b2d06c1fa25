// A FUSE node is one inode of the kernel, and as a rule its number is its Ino. But the kernel keeps
// a folder in one place only, and would move it, with everyone whose working folder it is. So an
// inode may have further nodes, called aliases: one under kByInodeFolder, and stand-ins for while
// the kernel has yet to move it.
#pragma once

#include <fuse_lowlevel.h>

#include "client/fuse/caller/system_call.h"

namespace ahead::client::mount {

inline constexpr auto kByInodeNode = static_cast<fuse_ino_t>(kByInodeIno);
// That of private_folder(). Requests for it are served as if they named kByInodeNode.
inline constexpr fuse_ino_t kPrivateNode = uint64_t{3} << 62;

// 0 is the inode's own node. Those from 1 to kStandIns are its stand-ins.
using Alias = uint32_t;
inline constexpr Alias kStandIns = 511, kByInodeAlias = kStandIns + 1;

struct Node {
  Ino ino{};
  Alias alias = 0;

  auto operator<=>(const Node&) const = default;
};

// All are safe on any thread.
fuse_ino_t number_of(const Node& node, uint32_t snapshot_id = 0);
// A slot's next snapshot has the same inode numbers (fs/snapshot.h), but other nodes.
uint32_t snapshot_id_at(fuse_ino_t number);
Node node_at(fuse_ino_t number);
inline Ino ino_of(fuse_ino_t node) { return node_at(node).ino; }
inline Alias alias_of(fuse_ino_t node) { return node_at(node).alias; }

}  // namespace ahead::client::mount

// Freestanding.
#pragma once

namespace ahead::inline wire {

// On the mount, "<this>/<decimal inode number>" reaches that inode, removed or not, as far as its
// own mode allows or the user owns it. The name is in no listing. A job uses it for calls that it
// cannot run ahead of.
inline constexpr char kByInodeFolder[] = ".ahead-inodes";

}  // namespace ahead::inline wire

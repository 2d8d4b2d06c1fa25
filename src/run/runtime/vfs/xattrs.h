// Extended attributes of the share. A file's are stored together and count as part of its access
// (fs/guess.h), so reading them is a guess at that, and changing one journals them all anew.
// Its access lists count as the same, but each is read and changed by itself.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// Each is its system call, for a target in the share, and gives kUseMount if the servers must be
// asked. A removal has no `value`.
long get_share_xattr(Target& target, const char* name, std::span<char> room);
long list_share_xattrs(Target& target, std::span<char> room);
long change_share_xattr(Target& target, const char* name,
                        std::optional<std::span<const char>> value, int flags);

}  // namespace ahead::run

// The root of a volume that is being deleted takes no new name, not even from root, whose file
// would be lost. A mode that no real folder has reason to have marks it, so `chmod` opens it again.
#pragma once

#include "fs/inode.h"
#include "fs/volume.h"

namespace ahead::inline fs {

inline constexpr uint32_t kSealedMode = S_ISVTX;

constexpr bool is_sealed(const Inode& folder) {
  return folder.mode == (S_IFDIR | kSealedMode) && folder.uid == 0 && folder.ino != Ino::root &&
         is_volume_root(folder.ino);
}

}  // namespace ahead::inline fs

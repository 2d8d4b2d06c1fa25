// The root of a volume that is being deleted takes no new name, not even from root, whose file
// would be lost. A mode that no real folder has reason to have marks it.
#pragma once

#include "fs/inode.h"
#include "fs/mutation.h"
#include "fs/volume.h"

namespace ahead::inline fs {

inline constexpr uint32_t kSealedMode = S_ISVTX;

constexpr bool is_sealed(const Inode& folder) {
  return folder.mode == (S_IFDIR | kSealedMode) && folder.uid == 0 && folder.ino != Ino::root &&
         is_volume_root(folder.ino);
}

// `rsync -a` would give it a mode like any other. So the deletion also sets this time of access,
// and the root then takes only a change of all three at once, which no system call makes.
inline constexpr Time kSealedAtime = 1;
inline constexpr uint32_t kSetsSeal = Mutation::kSetUid | Mutation::kSetMode | Mutation::kSetAtime;

constexpr bool would_break_seal(const Inode& folder, const Mutation& mutation) {
  return is_sealed(folder) && folder.atime == kSealedAtime &&
         (mutation.flags & kSetsSeal) != kSetsSeal;
}

}  // namespace ahead::inline fs

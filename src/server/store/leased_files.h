// Which files a read lease on a folder covers. The sequencer recalls by this rule, and any server
// sends versions by it.
#pragma once

#include "server/store/schema.h"
#include "wire/protocol/leases.h"

namespace ahead::server {

inline bool can_be_leased(const InodeRow& file) {
  return !file.inode.is_folder() && file.inode.links > 0 &&
         file.homes.size() <= kMaxFoldersOfLeasedFile;
}

inline bool is_leased_with(const InodeRow& file, Ino folder) {
  return can_be_leased(file) && file.lives_in(folder);
}

}  // namespace ahead::server

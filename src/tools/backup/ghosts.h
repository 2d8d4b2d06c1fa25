// A volume that has outlived the one above it has the last copies of that one's folders.
#pragma once

#include "tools/backup/restorer.h"
#include "tools/control/cluster_folder.h"

namespace ahead::tools {

// What the volumes below have of that volume's folders. They keep it until those are pinned anew.
// It fails if a group does not answer within `patience`, unless --without-group names it.
Result<Ghosts> ghosts_of_folders_in(const Arguments& arguments, VolumeId volume,
                                    Clock::duration patience);

}  // namespace ahead::tools

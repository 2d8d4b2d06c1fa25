// A deleted volume is emptied by ordinary removals, and goes on being served. So a client that is
// inside it, or has it in its cache, learns of that as of any `rm -r`, and never waits for it.
#pragma once

#include "tools/control/volumes.h"

namespace ahead::tools {

// EPERM if it has a locked snapshot.
Status check_volume_is_unlocked(const Arguments& arguments, const VolumeEntry& volume);
// ENOTEMPTY if it has a file or a snapshot, or is lost and so may have.
Status check_volume_is_empty(const Arguments& arguments, const VolumeEntry& volume);
// The same, and no user can then add a file.
Status close_empty_volume(const Arguments& arguments, const VolumeEntry& volume);
// After a deletion that was given up: root can then give the volume's root a mode again.
Status loosen_seal(const Arguments& arguments, const VolumeEntry& volume);
// Shuts the users out, and removes its schedules, snapshots and files.
Status empty_volume(const Arguments& arguments, const VolumeEntry& volume);

}  // namespace ahead::tools

// Brings a guarded $TMPDIR up to date after its supervisor has died: see redo_log.h.
#pragma once

#include <functional>

#include "wire/local/redo_log.h"

namespace ahead::inline wire {

// Gives the id of the stream's last batch that changed the volume, and sees to it that no other
// ever will.
using FenceStreamIn = std::function<Result<uint64_t>(StreamId stream, VolumeId volume)>;

// Not a failure to try again after: the folder has been opened as it was, and its log set aside.
inline constexpr int kRedoLogUnusable = ENOTRECOVERABLE;

// Makes what is missing, opens the folder and cleans up. `fence` is called only if a change is in
// doubt. After a failure or a crash it can be run again. It needs the rights of the job's user, and
// must have no more.
Status recover_temp_folder(const TempPlace& place, const FenceStreamIn& fence);

}  // namespace ahead::inline wire

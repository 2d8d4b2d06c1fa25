// What an administrator has set for a volume, and a backup keeps beside its files.
#pragma once

#include "client/link/direct_link.h"

namespace ahead::tools {

struct SnapshotLock {
  std::string name;
  Time until = 0;

  AHEAD_FIELDS(name, until)
};

struct VolumeSettings {
  Ino root{};
  std::vector<Quota> limits;  // without the usage
  std::vector<SnapshotSchedule> schedules;
  // These are kept only so that a restore can say that it has not brought them back.
  std::vector<SnapshotLock> locks;
  uint64_t reserved_bytes = 0;  // from the table of volumes, which read_settings() does not read

  AHEAD_FIELDS(root, limits, schedules)
  AHEAD_ADDED_FIELDS(locks, reserved_bytes)
};

Result<VolumeSettings> read_settings(client::DirectLink& link, VolumeId volume);

// Sets those that the link's volume lacks, so it is safe to repeat. Call it once the volume is
// whole: a quota may be below the usage, and a schedule takes a snapshot at once. `path` is for
// messages.
Status restore_settings(client::DirectLink& link, const VolumeSettings& saved,
                        const std::string& path);

// Names the locked snapshots and the reservation that were saved, and that the link's volume lacks.
// A restore cannot lock what it does not have, and a reservation that the new disks cannot hold
// would keep the other volumes from being restored.
Status tell_what_is_not_restored(client::DirectLink& link, const VolumeSettings& saved,
                                 const std::string& path, bool has_reservation);

}  // namespace ahead::tools

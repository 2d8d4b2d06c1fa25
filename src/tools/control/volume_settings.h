// What an administrator has set for a volume, and a backup keeps beside its files.
#pragma once

#include "client/link/direct_link.h"

namespace ahead::tools {

struct VolumeSettings {
  Ino root{};
  std::vector<Quota> limits;  // without the usage
  std::vector<SnapshotSchedule> schedules;

  AHEAD_FIELDS(root, limits, schedules)
};

Result<VolumeSettings> read_settings(client::DirectLink& link, VolumeId volume);

// Sets those that the link's volume lacks, so it is safe to repeat. Call it once the volume is
// whole: a quota may be below the usage, and a schedule takes a snapshot at once. `path` is for
// messages.
Status restore_settings(client::DirectLink& link, const VolumeSettings& saved,
                        const std::string& path);

}  // namespace ahead::tools

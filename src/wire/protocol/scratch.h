// Which volumes a standby leaves out: see docs/operate/standby.md.
#pragma once

#include "wire/protocol/volumes.h"

namespace ahead::inline wire {

// A volume below another needs that one's directories, so the standby holds both.
inline bool is_left_out(const VolumeTable& table, VolumeId id) {
  const VolumeEntry* const entry = table.find(id);
  if (!table.sites || std::ranges::count(table.sites->scratch, id, &ScratchVolume::id) == 0 ||
      !entry || !entry->is_attached || entry->is_changing_name || entry->is_deleted())
    return false;
  return std::ranges::none_of(table.volumes, [root = root_of(id)](const VolumeEntry& other) {
    return std::ranges::count(other.above, root) > 0;
  });
}

}  // namespace ahead::inline wire

// How much of a volume's log is kept for the share's other site.
#pragma once

#include "base/clock.h"
#include "server/frontend/directory.h"
#include "server/log/log.h"
#include "wire/protocol/scratch.h"

namespace ahead::server {

// How long after a promotion the site before it can return without copying everything.
inline constexpr std::chrono::days kAwaitFormerSiteFor{30};

inline bool awaits_former_site(const VolumeTable& table) {
  return table.site() > 0 && table.sites->awaits_former_site &&
         wall_time() - std::chrono::nanoseconds(table.sites->promotion->promoted_at) <
             kAwaitFormerSiteFor;
}

// The entry after which to keep it, if at all. `kept` is the last answer. A log forgets what it is
// to keep when the server ends, so this is a position that a restart will find again.
inline std::optional<Position> log_to_keep(const Directory& directory, VolumeId volume,
                                           std::optional<Position> kept, Position applied) {
  const auto table = directory.table();
  const auto standby = directory.at_standby(volume);
  if (is_left_out(*table, volume)) return std::nullopt;
  if (standby && standby->noted) return standby->noted;
  if (awaits_former_site(*table)) {
    const std::vector<VolumePoint>& cut = table->sites->promotion->points;
    const auto own = std::ranges::find(cut, volume, &VolumePoint::volume);
    // The root volume's next entry is the promotion's own, which is in no log.
    if (own != cut.end()) return own->point.position + (volume == VolumeId::root);
  }
  return standby ? std::optional(kept.value_or(applied)) : std::nullopt;
}

}  // namespace ahead::server

#include "tools/control/volume_settings.h"

#include <iostream>

#include "base/units.h"

namespace ahead::tools {

Result<VolumeSettings> read_settings(client::DirectLink& link, VolumeId volume) {
  VolumeSettings settings{root_of(volume)};
  const auto quotas = link.ask(ListQuotas{settings.root});
  AHEAD_TRY(quotas);
  const auto snapshots = link.ask(ListSnapshots{settings.root});
  AHEAD_TRY(snapshots);
  if (!quotas->quotas || !snapshots->snapshots) return Error{EPROTO, "a malformed answer"};
  for (const Quota& one : quotas->quotas->quotas) {
    if (one.limit) settings.limits.push_back({.id = one.id, .limit = one.limit});
  }
  for (const SnapshotSchedule& one : snapshots->snapshots->schedules)
    settings.schedules.push_back({one.name, one.every, one.keep});
  for (const VolumeSnapshot& one : snapshots->snapshots->snapshots) {
    if (one.is_locked()) settings.locks.push_back({one.name, one.locked_until});
  }
  return settings;
}

Status restore_settings(client::DirectLink& link, const VolumeSettings& saved,
                        const std::string& path) {
  const auto present = read_settings(link, volume_of(link.welcome().root.ino));
  AHEAD_TRY(present);
  for (const Quota& one : saved.limits) {
    if (std::ranges::count(present->limits, one.id, &Quota::id) == 0)
      AHEAD_TRY(link.ask(SetQuota{present->root, one.id, one.limit}));
  }
  for (const SnapshotSchedule& one : saved.schedules) {
    if (std::ranges::count(present->schedules, one.name, &SnapshotSchedule::name) > 0) continue;
    const auto set = link.ask(ScheduleSnapshots{present->root, one});
    if (set) continue;
    // No further try would cure these, and they must not keep the restore from ending.
    if (set.error().code != EMLINK && set.error().code != ENOTDIR) return set.error();
    std::cerr << "/" << path << " is without its snapshot schedule " << one.name << ", since "
              << (set.error().code == EMLINK ? "its other schedules keep too many snapshots"
                                             : "its root has a .snapshot of its own")
              << ".\n";
  }
  return {};
}

Status tell_what_is_not_restored(client::DirectLink& link, const VolumeSettings& saved,
                                 const std::string& path, bool has_reservation) {
  const auto present = read_settings(link, volume_of(link.welcome().root.ino));
  AHEAD_TRY(present);
  for (const SnapshotLock& lock : saved.locks) {
    if (std::ranges::count(present->locks, lock.name, &SnapshotLock::name) > 0) continue;
    std::cerr << "/" << path << " had the snapshot " << lock.name << ", locked until "
              << format_date(lock.until)
              << ". A backup holds no snapshots, so neither it nor its lock has been restored.\n";
  }
  if (saved.reserved_bytes > 0 && !has_reservation) {
    std::cerr << "/" << path << " had " << format_size(saved.reserved_bytes)
              << " reserved, and now has none: set that again with `ahead volume reserve`.\n";
  }
  return {};
}

}  // namespace ahead::tools

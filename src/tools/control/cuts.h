// Snapshots of several volumes, all of one moment. The servers do the work: see
// server/volumes/cutter.h.
#pragma once

#include "tools/control/cluster_folder.h"
#include "wire/protocol/cuts.h"

namespace ahead::tools {

// Tries until each volume has the snapshot or has refused it, or for --patience, and then leaves
// out those that are down. A snapshot may not be published yet: see await_snapshot().
Result<Cut> take_snapshots_at_cut(const Arguments& arguments, const VolumeTable& table,
                                  const std::vector<VolumeEntry>& volumes, const std::string& name,
                                  Time lifetime);

// For a volume's error in a cut: whether trying again later could help.
inline bool is_passing(int error) {
  return error == EHOSTDOWN || error == EBUSY || error == EAGAIN;
}
// The same for all the snapshots that one such call, or one cut of the schedules, has taken.
inline uint64_t cut_of(const VolumeSnapshot& snapshot) {
  return snapshot.token >> SnapshotsAtCut::kAttemptBits;
}

std::string why_not_in_cut(int error);

}  // namespace ahead::tools

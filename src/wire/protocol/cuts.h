// A cut: one point in the log of each of several volumes, all of one moment. What the servers say
// to take one is in server/cluster/peers/messages.h, and why it is exact in
// server/volumes/cutter.h.
#pragma once

#include <string>
#include <vector>

#include "wire/protocol/lineage.h"

namespace ahead::inline wire {

// From this one on, a server takes part in cuts.
inline constexpr FormatVersion kCutVersion = 13;

// A sequencer goes on after this long, though nobody has released it.
inline constexpr Time kLongestPause = 500 * kMillisecond;

// Random, and new for each round of pauses.
enum class PauseId : uint64_t {};

// The snapshots that each volume takes at a cut. They all get its `token`, and so snapshots of two
// volumes are of one moment if their tokens are the same and not 0.
struct SnapshotsAtCut {
  // A command that tries again raises only these bits of its token. Its earlier snapshot, which
  // some volumes may have, is then replaced.
  static constexpr int kAttemptBits = 20;

  uint64_t token = 0;
  std::string name;   // empty for none
  Time lifetime = 0;  // as in CreateSnapshot
  Time due_at = 0;    // if not 0, those that the volume's schedules want at this time of day

  AHEAD_FIELDS(token, name, lifetime, due_at)
};

struct VolumeAtCut {
  VolumeId volume{};
  // If not 0, the volume is not in the cut. It is CreateSnapshot's error, or else
  //   EHOSTDOWN        no server that answers is its sequencer
  //   EPROTONOSUPPORT  its sequencer is older than kCutVersion
  //   EBUSY            another cut was being taken
  //   EAGAIN           its sequencer was slow, or lost its office meanwhile
  // With the last, it may have taken the snapshots all the same.
  int32_t error = 0;
  LogPoint point;  // saved, and with the snapshots
  // In the root volume, VolumeTable::version at that point. With a table of that version, a caller
  // can tell that no volume was made meanwhile.
  uint64_t table_version = 0;

  AHEAD_FIELDS(volume, error, point, table_version)
};

// It has each volume that was asked for, once. Those without an error are of one moment.
using Cut = std::vector<VolumeAtCut>;

}  // namespace ahead::inline wire

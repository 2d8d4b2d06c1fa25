// Tells one history of a volume from another. A volume can go back in time, as when a single server
// returns with an older disk, or a cluster is founded again on a store that lacks the last writes.
// It then uses the same positions and versions again, for other changes.
//
// So each sequencer begins its term of office by logging a random id. Whoever holds the entry at
// some position from some term holds the same entries up to there, as with Raft's terms. Servers
// say which point each answer comes from, and a client that comes back says which it has seen.
#pragma once

#include <algorithm>
#include <vector>

#include "fs/volume.h"
#include "wire/protocol/codec.h"
#include "wire/protocol/version.h"

namespace ahead::inline wire {

// 0 stands for all the terms before version 8.
enum class TermId : uint64_t {};

// A saved entry of one volume's log.
struct LogPoint {
  TermId term{};
  uint64_t position = 0;

  bool operator==(const LogPoint&) const = default;
  AHEAD_FIELDS(term, position)
};

// The furthest point in each term that a client has heard from. It is seldom more than one.
using LogPoints = std::vector<LogPoint>;

struct VolumePoint {
  VolumeId volume{};
  LogPoint point;

  AHEAD_FIELDS(volume, point)
};

inline void note_point(LogPoints& seen, const std::optional<LogPoint>& point) {
  if (!point) return;
  const auto same = std::ranges::find(seen, point->term, &LogPoint::term);
  if (same == seen.end()) return seen.push_back(*point);
  same->position = std::max(same->position, point->position);
}

}  // namespace ahead::inline wire

// A share may have two sites: one serves it, and a standby follows. A promotion makes the standby
// serve, under the next site number. docs/internals/standby.md explains how they work together.
#pragma once

#include <string>
#include <vector>

#include "wire/protocol/lineage.h"

namespace ahead::inline wire {

inline constexpr FormatVersion kStandbyVersion = 13;

// How often the share has been promoted. It is the top of each epoch that a client hears of, so a
// later site's sequencer is always the later one.
using SiteNumber = uint32_t;
inline constexpr SiteNumber kLastSite = 255;
inline constexpr int kSiteShift = 56;
constexpr SiteNumber site_of_epoch(uint64_t epoch) { return epoch >> kSiteShift; }

struct Promotion {
  // Whether the promoted site has that entry of the site before it.
  bool has(VolumeId volume, uint64_t position) const {
    const auto found = std::ranges::find(points, volume, &VolumePoint::volume);
    return position <= (found == points.end() ? 0 : found->point.position);
  }

  SiteNumber site = 0;
  // A certificate by which the authority says so. Whoever shows it to an earlier site ends that.
  std::string writ;
  std::vector<VolumePoint> points;  // the cut from which the site began
  Time cut_at = 0;                  // it has all that was saved before this time of day
  Time promoted_at = 0;
  bool is_whole = false;  // the site before had been closed to users by the time of the cut
  std::vector<std::string> former_servers;  // "host:port"
  std::vector<VolumeId> emptied;            // scratch volumes, whatever `is_whole` says

  AHEAD_FIELDS(site, writ, points, cut_at, promoted_at, is_whole, former_servers, emptied)
};

// A volume that the standby does not hold, and what a promotion makes it again with.
struct ScratchVolume {
  VolumeId id{};
  uint32_t mode = 0, uid = 0, gid = 0;  // of its root
  std::string settings;                 // an encoded tools::VolumeSettings

  AHEAD_FIELDS(id, mode, uid, gid, settings)
};

// What one user's clients had saved, and a promoted site lacks. It is a row of the root volume.
struct Losses {
  static constexpr size_t kMostBytes = 256 * 1024;

  SiteNumber site = 0;
  uint32_t uid = 0;                // the servers fill it in
  std::vector<std::string> paths;  // from the share's root, in order
  bool has_more = false;           // than kMostBytes can name

  bool operator==(const Losses&) const = default;
  AHEAD_FIELDS(site, uid, paths, has_more)
};

// These two are for the root volume. The first adds to the user's row.
struct ReportLosses {
  Losses losses;

  AHEAD_FIELDS(losses)
};

// Only for root. Answered with Reply::losses, for some of the users from that one on.
struct ListLosses {
  uint32_t from_uid = 0;

  AHEAD_FIELDS(from_uid)
};

// Keeps the paths in order, without doubles, and within Losses::kMostBytes.
inline void tidy(Losses& losses) {
  std::ranges::sort(losses.paths);
  losses.paths.erase(std::ranges::unique(losses.paths).begin(), losses.paths.end());
  size_t bytes = 0;
  losses.has_more |= 0 < std::erase_if(losses.paths, [&](const std::string& path) {
                       return (bytes += path.size() + sizeof(uint64_t)) > Losses::kMostBytes;
                     });
}

}  // namespace ahead::inline wire

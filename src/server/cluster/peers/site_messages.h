// What a standby site, the main site and `ahead standby` say to each other, at the servers' control
// addresses. See docs/internals/standby.md.
#pragma once

#include <numeric>

#include "server/cluster/peers/membership.h"
#include "wire/protocol/volumes.h"

namespace ahead::server::cluster {

// A volume at a cut, and where the table then had it.
struct PlacedVolume {
  VolumeId id{};
  std::string path;
  GroupId group = 0, moving_to = 0;
  uint32_t generation = 0;
  LogPoint point;

  AHEAD_FIELDS(id, path, group, moving_to, generation, point)
};

// The whole share at one moment. It is *complete* once most servers of each of the standby's groups
// hold their volumes at its points.
struct SiteCut {
  const PlacedVolume* find(VolumeId id) const {
    const auto found = std::ranges::find(volumes, id, &PlacedVolume::id);
    return found == volumes.end() ? nullptr : &*found;
  }
  // By the logs, since any server's clock may be wrong. Of two cuts the later is no shorter in any
  // volume, and they have the same volumes unless the root volume's table has changed.
  std::pair<uint64_t, uint64_t> reach() const {
    const auto add = [](uint64_t sum, const PlacedVolume& one) { return sum + one.point.position; };
    const PlacedVolume* const root = find(VolumeId::root);
    return {root ? root->point.position : 0,
            std::accumulate(volumes.begin(), volumes.end(), uint64_t{0}, add)};
  }
  bool is_after(const std::optional<SiteCut>& other) const {
    return !other || std::pair(reach(), taken_at) > std::pair(other->reach(), other->taken_at);
  }

  SiteNumber site = 0;
  uint64_t share = 0;  // as in Sites
  Time taken_at = 0;   // it has all that was saved before this time of day
  std::vector<PlacedVolume> volumes;
  std::vector<GroupEntry> main, standby;

  AHEAD_FIELDS(site, share, taken_at, volumes, main, standby)
};

// How one volume's copy is doing on a server of the standby.
struct MirrorStatus {
  VolumeId id{};
  bool holds_complete_cut = false;
  uint64_t received = 0, applied = 0;  // positions in its log
  std::string trouble;

  AHEAD_FIELDS(id, holds_complete_cut, received, applied, trouble)
};

struct SiteStatus {
  GroupId group = 0;
  bool is_standby = false;
  SiteNumber site = 0;     // that it serves as, if it is no standby
  bool is_closed = false;  // see CloseSite and FreezeStandby
  std::optional<SiteCut> complete;
  std::vector<MirrorStatus> mirrors;
  std::string trouble;
  std::vector<std::string> lost_paths;
  std::string exported_to;  // where a server of the old site has put the files of `lost_paths`
  std::string drill;        // the address of the one that it runs

  AHEAD_FIELDS(group, is_standby, site, is_closed, complete, mirrors, trouble, lost_paths,
               exported_to, drill)
};

// For any server of either site.
struct AskSite {
  using Answer = SiteStatus;
  std::optional<SiteCut> complete;  // a server of the main site takes note of it
  bool wants_cut = false;
  bool wants_lost_paths = false;  // that a promoted server had received, and could not use

  AHEAD_FIELDS(complete, wants_cut, wants_lost_paths)
};

// For the main site. A standby may get one that was taken a moment ago for another.
struct AskCut {
  using Answer = SiteCut;

  AHEAD_FIELDS()
};

struct LogPart {
  std::vector<std::string> entries;
  bool is_cut_short = false;  // the last goes on in the next part

  AHEAD_FIELDS(entries, is_cut_short)
};

// For feed_of() a volume, at either site: `bytes` of the entries that follow `after`, or fewer
// if the server has no more. ESTALE if it no longer has them, or has another history.
struct GetLog {
  using Answer = LogPart;
  LogPoint after;
  uint64_t offset = 0;  // the asker has that much of them, or has asked for it
  uint64_t bytes = 0;

  AHEAD_FIELDS(after, offset, bytes)
};

// For feed_of() a volume at the main site. A path is empty if the volume has no name for the inode.
struct GetPaths {
  using Answer = std::vector<std::string>;
  std::vector<Ino> inos;

  AHEAD_FIELDS(inos)
};

// For a promoted server: rows of a volume as they were at the promotion's cut. It may answer for
// only the first keys. ENOENT if it has not kept that state.
struct GetRowsAtCut {
  using Answer = std::vector<std::optional<std::string>>;
  VolumePoint cut;
  std::vector<std::string> keys;

  AHEAD_FIELDS(cut, keys)
};

// What follows the control address, for GetLog and for loans. It holds for every generation.
inline constexpr std::string_view kFeedPrefix = "feed-";
inline std::string feed_of(VolumeId volume) {
  return std::string(kFeedPrefix) + std::to_string(static_cast<uint32_t>(volume));
}

struct Holding {
  std::vector<uint8_t> open;  // for each of those cuts, whether it holds its group's part
  bool has_noted = false;     // its disk says that `complete`, or a later cut, is complete

  AHEAD_FIELDS(open, has_noted)
};

// From the standby's server that collects cuts to each of the others.
struct TellCuts {
  using Answer = Holding;
  ServerId from = 0;
  bool hears_main_site = false;
  std::vector<SiteCut> open;  // oldest first
  std::optional<SiteCut> complete;
  std::vector<GroupEntry> sources;     // the main site's servers, at addresses that answer
  std::vector<std::string> answering;  // of the standby's own

  AHEAD_FIELDS(from, hears_main_site, open, complete, sources, answering)
};

// The rest are for an administrator, and each is safe to repeat.

// A frozen standby takes no cut for complete but `cut`, so its stores can still be promoted at
// that.
struct FreezeStandby {
  using Answer = SiteStatus;
  bool is_frozen = false;
  std::optional<SiteCut> cut;

  AHEAD_FIELDS(is_frozen, cut)
};

// All but `credentials` is the same for each server.
struct PromoteStandby {
  using Answer = SiteStatus;
  Promotion promotion;
  SiteCut cut;
  TermId term{};  // random, for the root volume's entry that says so
  std::vector<Revoke> revocations;
  std::vector<ServerId> left_out;  // servers of the standby that take no part
  std::string certificate, key;    // a server's

  AHEAD_FIELDS(promotion, cut, term, revocations, left_out, certificate, key)
};

// For one server of each of the standby's groups: see server/volumes/standby/drill.h.
struct DrillStandby {
  using Answer = SiteStatus;
  enum class Step : uint8_t { prepare, start, end };

  Step step{};
  // The rest is for `start`. In the order's cut, `standby` has the drill's own servers.
  PromoteStandby order;
  uint64_t cluster = 0;  // the copy's id
  std::string servers_authority, users_authority;

  AHEAD_FIELDS(step, order, cluster, servers_authority, users_authority)
};

// A closed server of the main site admits no user, even after a restart, but feeds the standby.
struct CloseSite {
  using Answer = SiteStatus;
  bool is_closed = false;

  AHEAD_FIELDS(is_closed)
};

// From anybody. A server of an earlier site ends, and does not start again.
struct HaltSite {
  using Answer = SiteStatus;
  std::string writ;

  AHEAD_FIELDS(writ)
};

}  // namespace ahead::server::cluster

#include "server/volumes/wall_keeper.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;
using Stage = WallChange::Stage;

// For the volumes below to answer, and then for the client to send its mutation again, which on the
// slowest of links takes two round trips.
constexpr auto kLoosenWithin = 5s, kMakeWithin = 25s;

}  // namespace

bool WallKeeper::turn(const Resident& volume) {
  WallChange change;
  std::optional<InodeRow> folder;
  std::ignore = volume.with_server([&](Server& server, Store& store) {
    if (server.office() == Epoch::none) return Status();
    const auto state = store.snapshot();
    change = state->get(wall_change_key()).value_or(WallChange{});
    if (change.stage != Stage::over) folder = state->get(inode_key(change.folder));
    return Status();
  });
  if (!folder) return false;
  Seen& seen = seen_[volume.volume()];
  if (seen.change.number != change.number || seen.change.stage != change.stage)
    seen = {change, Clock::now()};

  UpdateGhost update{change.number, {folder->inode, folder->named_at}};
  Stage next = change.stage;
  if (change.stage == Stage::settling) {
    if (tell_volumes_below(*folder, update)) next = Stage::over;
  } else if (Clock::now() >
             seen.since + (change.stage == Stage::proposed ? kLoosenWithin : kMakeWithin)) {
    next = Stage::settling;
  } else if (change.stage == Stage::proposed) {
    update.loosened = change.wall;
    if (tell_volumes_below(*folder, update)) next = Stage::allowed;
  }
  if (next == change.stage) return true;
  std::ignore = volume.with_server([&](Server& server, Store&) {
    return server.manage(ManageVolumes{AdvanceWallChange{change.number, change.stage, next}});
  });
  return true;
}

void WallKeeper::catch_up_with_revocations(const Resident& volume) {
  const auto table = premises_.directory.table();
  size_t& found = revocations_found_[volume.volume()];
  std::ignore = volume.with_server([&](Server& server, Store& store) -> Status {
    for (; found < table->revocations.size(); found++) {
      const Revoke& order = table->revocations[found];
      const std::optional<RevokedRow> row = store.latest().get(revoked_key(order));
      if (!row || row->generation < order.generation) AHEAD_TRY(server.manage(order));
    }
    return {};
  });
}

bool WallKeeper::tell_volumes_below(const InodeRow& folder, const UpdateGhost& update) {
  const auto table = premises_.directory.table();
  if (!table->find(folder.newest_below)) return false;  // this copy of the table is too old
  if (!caller_) caller_.emplace(premises_.tls);
  bool have_all = true;
  for (const VolumeEntry& below : table->volumes) {
    // One that was never finished may be on a group that has been removed.
    if (std::ranges::count(below.above, folder.inode.ino) == 0 || !table->find_group(below.group))
      continue;
    const auto servers =
        control_addresses(table->servers_of(below.id), name_of(below.id, below.generation));
    have_all &= caller_->ask_until(servers, cluster::ManageVolume{{update}}, 1100ms,
                                   [](cluster::Nothing) { return true; });
  }
  return have_all;
}

}  // namespace ahead::server::volumes

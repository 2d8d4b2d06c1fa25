#include "server/volumes/wall_keeper.h"

#include <filesystem>
#include <ranges>
#include <set>

#include "base/log.h"
#include "server/store/lists.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;
using Stage = WallChange::Stage;

// For the volumes below to answer, and then for the client to send its mutation again, which on the
// slowest of links takes two round trips.
constexpr auto kLoosenWithin = 5s, kMakeWithin = 25s;
// By then its author has given up asking whether it holds everywhere.
constexpr auto kSettleWithin = 20s;

bool names_child(const State& state, Ino folder, Ino child) {
  bool is_found = false;
  state.scan(name_key(folder, ""), {}, [&](std::string_view key, std::string_view) {
    const auto name = state.get(name_key(folder, rest_of(key)));
    is_found = name && name->ino == child;
    return !is_found;
  });
  return is_found;
}

auto what_a_ghost_shows(const Ancestor& ancestor) {
  const Inode& folder = ancestor.inode;
  return std::tuple(folder.ino, folder.parent, folder.mode, folder.uid, folder.gid,
                    folder.access_version, ancestor.named_at, ancestor.lists);
}

// Each order bears the volume's own number, and so gives way to a renaming that has reached it
// since.
std::vector<NameGhost> erasures_for(const State& state, const VolumeTable& table,
                                    const VolumeEntry& volume) {
  std::vector<NameGhost> erasures;
  const uint64_t number = state.get(share_key()).value_or(ShareRow{}).namings;
  if (number >= volume.namings) return erasures;
  std::filesystem::path path = volume.is_deleted() ? "" : volume.path;
  for (auto row = state.get(inode_key(root_of(volume.id))); row && row->inode.ino != Ino::root;
       row = state.get(inode_key(row->inode.parent)), path = path.parent_path()) {
    const Inode& named = row->inode;
    const VolumeEntry* const its = table.find(volume_of(named.ino));
    const bool is_changing = is_volume_root(named.ino) && its && its->is_changing_name;
    state.scan(name_key(named.parent, ""), {}, [&](std::string_view key, std::string_view) {
      if (const std::string name(rest_of(key)); is_changing || name != path.filename().native())
        erasures.push_back({number, named.parent, name, Ino::none, true});
      return true;
    });
  }
  return erasures;
}

// A restore gives folders new numbers, and then gives those to each volume below them: first in the
// table, where the root is there twice meanwhile, and then as ghosts. Until this server's copy of
// the table shows both steps done, a change that went by that copy could miss such a volume.
bool has_unplaced_volume_below(const State& state, const VolumeTable& table, Ino folder) {
  const VolumeEntry* const own = table.find(volume_of(folder));
  const std::string top = !own || own->path.empty() ? "" : own->path + "/";
  const auto has_folder_on_path = [&](const VolumeEntry& below) {
    Ino at = root_of(volume_of(folder));
    for (const auto name :
         std::views::split(std::string_view(below.path).substr(top.size()), '/')) {
      if (at == folder) return true;
      const auto next = state.get(name_key(at, std::string_view(name.begin(), name.end())));
      if (!next || is_volume_root(next->ino)) return false;
      at = next->ino;
    }
    return false;
  };
  return std::ranges::any_of(table.volumes, [&](const VolumeEntry& below) {
    if (!below.is_attached || below.above.empty() || !below.path.starts_with(top)) return false;
    if (std::ranges::count(below.above, folder) == 0) return has_folder_on_path(below);
    return std::ranges::count(below.above, Ino::root) > 1;
  });
}

}  // namespace

Result<UpdateGhost> sequencers_view_of(const Resident& volume, const cluster::AskGhost& ask) {
  const Ino folder = ask.folder;
  return volume.with_server([&](Server& server, Store& store) -> Result<UpdateGhost> {
    const auto state = store.snapshot();
    if (server.office() == Epoch::none || !state->get(inode_key(root_of(volume.volume()))))
      return Error{EAGAIN, "it does not serve that volume"};
    if (ask.child != Ino::none) {
      const bool is_named = names_child(*state, folder, ask.child);
      if (!state->sound()) return Error{EIO};
      return UpdateGhost{.lacks_child = !is_named};
    }
    const std::optional<InodeRow> ghost = state->get(inode_key(folder));
    if (!ghost) return UpdateGhost{};
    if (const auto change = state->get(wall_change_key());
        change && change->folder == folder &&
        (change->stage == Stage::proposed || change->stage == Stage::allowed))
      return UpdateGhost{change->number, ancestor_of(*ghost), change->wall};
    return UpdateGhost{ghost->wall_change, ancestor_of(*ghost), ghost->loosened.copy()};
  });
}

// A volume has other addresses after each move, and the links to the old ones would stay open.
cluster::Caller& WallKeeper::caller() {
  const auto table = premises_.directory.table();
  uint64_t moves = 0;
  for (const VolumeEntry& volume : table->volumes) moves += volume.generation;
  if (std::exchange(moves_, moves) != moves || !caller_) caller_.emplace(premises_.tls);
  return *caller_;
}

void WallKeeper::note_sleepers() {
  constexpr size_t kMostLinksToSleepers = 16;
  const auto table = premises_.directory.table();
  awake_.clear();
  if (table->volumes.size() < 2) return;
  size_t awake = 0;
  for (const GroupEntry& group : table->groups) {
    caller().ask_until(control_addresses(group.servers), cluster::AskSlumbers{}, 300ms,
                       [&](const cluster::Slumbers& answer) {
                         std::set<VolumeId>& ids = awake_[group.id];
                         for (const cluster::Slumber& one : answer.awake) ids.insert(one.id);
                         awake += answer.awake.size();
                         return !ids.empty();
                       });
  }
  if (asked_.size() > awake + kMostLinksToSleepers) asked_.clear(), caller_.reset();
}

bool WallKeeper::turn(const Resident& volume) {
  WallChange change;
  std::optional<InodeRow> folder;
  bool may_miss_one = false;
  std::ignore = volume.with_server([&](Server& server, Store& store) {
    if (server.office() == Epoch::none) return Status();
    const auto state = store.snapshot();
    change = state->get(wall_change_key()).value_or(WallChange{});
    if (change.stage != Stage::over) folder = state->get(inode_key(change.folder));
    may_miss_one =
        folder && has_unplaced_volume_below(*state, *premises_.directory.table(), change.folder);
    return Status();
  });
  if (!folder) return false;
  Seen& seen = seen_[volume.volume()];
  if (seen.change.number != change.number || seen.change.stage != change.stage)
    seen = {change, Clock::now()};

  UpdateGhost update{change.number, ancestor_of(*folder)};
  Stage next = change.stage;
  if (change.stage == Stage::settling) {
    // Other folders wait for this row. compare_ghosts() tells a volume that is down when it is
    // back.
    const bool is_awaited =
        wall_of(*folder) == change.wall && Clock::now() < seen.since + kSettleWithin;
    if ((tell_volumes_below(*folder, update) && !may_miss_one) || !is_awaited) next = Stage::over;
  } else if (Clock::now() >
             seen.since + (change.stage == Stage::proposed ? kLoosenWithin : kMakeWithin)) {
    next = Stage::settling;
  } else if (change.stage == Stage::proposed) {
    update.loosened = change.wall;
    if (!may_miss_one && tell_volumes_below(*folder, update)) next = Stage::allowed;
  }
  if (next == change.stage) return true;
  std::ignore = volume.with_server([&](Server& server, Store&) {
    return server.manage(ManageVolumes{AdvanceWallChange{change.number, change.stage, next}});
  });
  return true;
}

void WallKeeper::compare_ghosts(const Resident& volume, std::stop_token stop) {
  const auto table = premises_.directory.table();
  std::set<GroupId> silent;
  for (const VolumeEntry& below : table->volumes) {
    if (!below.is_attached || silent.contains(below.group)) continue;
    if (awake_.contains(below.group) && !awake_[below.group].contains(below.id)) continue;
    for (const Ino folder : below.above) {
      if (volume_of(folder) != volume.volume() || stop.stop_requested()) continue;
      const auto asked = Clock::now();
      asked_.insert(below.id);
      const auto servers =
          control_addresses(table->servers_of(below.id), name_of(below.id, below.generation));
      if (compare_ghost(volume, folder, servers)) continue;
      if (Clock::now() - asked >= kAnswerWithin) silent.insert(below.group);
      break;
    }
  }
}

bool WallKeeper::compare_ghost(const Resident& volume, Ino folder,
                               const std::vector<std::string>& below) {
  WallChange change;
  std::optional<InodeRow> row;
  std::ignore = volume.with_server([&](Server& server, Store& store) {
    if (server.office() == Epoch::none) return Status();
    const auto state = store.snapshot();
    change = state->get(wall_change_key()).value_or(WallChange{});
    row = state->get(inode_key(folder));
    return Status();
  });
  if (!row || row->newest_below == VolumeId::root || change.stage != Stage::over) return true;
  UpdateGhost ghost;
  if (!caller().ask_until(below, cluster::AskGhost{folder}, kAnswerWithin,
                          [&](const UpdateGhost& answer) { return ghost = answer, true; }))
    return false;
  // One whose number is too high would ignore the next change.
  if (!ghost.loosened && ghost.number <= change.number &&
      what_a_ghost_shows(ghost.folder) == what_a_ghost_shows(ancestor_of(*row)))
    return true;
  // This does nothing if the difference came of a change that has begun meanwhile.
  std::ignore = volume.with_server([&](Server& server, Store&) {
    return server.manage(ManageVolumes{SettleAgain{change.number, folder, ghost.number}});
  });
  return true;
}

bool WallKeeper::is_ghost_true(const VolumeEntry& below, Ino folder,
                               const FindResident& find_resident) {
  const auto volume = find_resident(below.id);
  if (!volume) return false;
  std::optional<InodeRow> ghost;
  bool has_no_root = false;
  const bool has_whole_log = volume->has_whole_log();
  std::ignore = volume->with_server([&](Server&, Store& store) {
    const auto state = store.snapshot();
    ghost = state->get(inode_key(folder));
    has_no_root = has_whole_log && !state->get(inode_key(root_of(below.id))) && state->sound();
    return Status();
  });
  if (has_no_root) return true;
  if (!ghost) return false;

  const auto is_same = [&](const UpdateGhost& truth) {
    // A change whose client has died stays under way for a long time.
    if (ghost->loosened && (!truth.loosened || truth.number != ghost->wall_change)) return false;
    return what_a_ghost_shows(truth.folder) == what_a_ghost_shows(ancestor_of(*ghost));
  };
  if (const auto above = find_resident(volume_of(folder))) {
    if (const auto truth = sequencers_view_of(*above, {folder})) return is_same(*truth);
  }
  const auto table = premises_.directory.table();
  const VolumeEntry* const above = table->find(volume_of(folder));
  AHEAD_CHECK(above);
  const auto servers =
      control_addresses(table->servers_of(above->id), name_of(above->id, above->generation));
  return caller().ask_until(servers, cluster::AskGhost{folder}, kAnswerWithin, is_same);
}

bool WallKeeper::erase_outdated_names(const VolumeTable& table, const VolumeEntry& below,
                                      const FindResident& find_resident) {
  if (below.namings == 0) return true;
  const auto volume = find_resident(below.id);
  if (!volume || !volume->has_whole_log()) return false;
  const auto erasures =
      volume->with_server([&](Server&, Store& store) -> Result<std::vector<NameGhost>> {
        const auto state = store.snapshot();
        std::vector<NameGhost> found = erasures_for(*state, table, below);
        if (!state->sound()) return Error{EIO};
        return found;
      });
  if (!erasures) return false;
  const auto servers =
      control_addresses(table.servers_of(below.id), name_of(below.id, below.generation));
  for (const NameGhost& erasure : *erasures) {
    caller().ask_until(servers, cluster::ManageVolume{{erasure}}, kAnswerWithin,
                       [](cluster::Nothing) { return true; });
  }
  return erasures->empty();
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
  bool have_all = true;
  std::set<GroupId> silent;
  for (const VolumeEntry& below : table->volumes) {
    // One that was never finished may be on a group that has been removed.
    if (std::ranges::count(below.above, folder.inode.ino) == 0 || !table->find_group(below.group) ||
        silent.contains(below.group))
      continue;
    const auto servers =
        control_addresses(table->servers_of(below.id), name_of(below.id, below.generation));
    const auto asked = Clock::now();
    if (caller().ask_until(servers, cluster::ManageVolume{{update}}, kAnswerWithin,
                           [](cluster::Nothing) { return true; }))
      continue;
    have_all = false;
    if (Clock::now() - asked >= kAnswerWithin) silent.insert(below.group);
  }
  return have_all;
}

}  // namespace ahead::server::volumes

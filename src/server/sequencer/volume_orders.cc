#include "server/sequencer/volume_orders.h"

#include <dirent.h>

#include "server/sequencer/number_leases.h"
#include "server/store/lists.h"

namespace ahead::server {
namespace {

using Stage = WallChange::Stage;

// The mount asks again, or makes its change, within two round trips. It gives up after 15 s.
constexpr Time kTurnKeptFor = 3 * kSecond;

WallChange wall_change_in(StateCache& state) {
  const WallChange* const row = state.find(wall_change_key());
  return row ? *row : WallChange{};
}

void wait_in_line(StateCache& state, WallTurns& turns, uint32_t uid, bool owns) {
  const WallChange present = wall_change_in(state);
  turns.ask(uid, owns);
  if (present.stage == Stage::allowed && turns.has_had_its_time(present.number))
    state.change(wall_change_key())->stage = Stage::settling;
}

void propose(StateCache& state, WallTurns& turns, uint32_t uid, Ino folder, const Wall& wall) {
  const WallChange present = wall_change_in(state);
  const bool owns = state.find(folder)->inode.uid == uid;
  if (present.stage == Stage::over) {
    if (!turns.ask(uid, owns)) return;
    turns.leave(uid);
    state.change(wall_change_key()) =
        WallChange{turns.number_after(present.number), Stage::proposed, folder, wall};
  } else if (present.folder != folder || present.wall != wall) {
    wait_in_line(state, turns, uid, owns);
  }
}

int guard_wall(StateCache& state, WallTurns& turns, uint32_t uid, const Touch& touch,
               const Mutation& mutation) {
  const WallChange present = wall_change_in(state);
  const bool is_its = present.stage != Stage::over && present.folder == touch.ino;
  // Its author asks whether the change has reached everywhere. Another's may have begun since.
  if (!touch.changes_access)
    return is_its && present.stage == Stage::settling ? kWallIsChanging : 0;
  InodeRow after = *state.find(touch.ino);
  edit(after.inode, touch, mutation);
  edit_lists(after, mutation);
  const Wall wall = wall_of(after);
  if (mutation.has(Mutation::kOnlyTests)) {
    propose(state, turns, uid, touch.ino, wall);
    return 0;
  }
  if (!is_its || present.stage != Stage::allowed || present.wall != wall) return kWallIsChanging;
  state.change(wall_change_key())->stage = Stage::settling;
  return 0;
}

// The sequencer carries it out, since that takes its Sessions.
Reply obey(StateCache&, const FenceHolder&) { return {}; }

Reply obey(StateCache& state, const ReadVolumeTable&) {
  const VolumeTable* const table = state.find(volume_table_key());
  return {.volumes = table ? *table : VolumeTable{}};
}

Reply obey(StateCache& state, const WriteVolumeTable& order, Time now, bool may_take_numbers) {
  const ShareRow& share = *state.find(share_key());
  if (share.volume != VolumeId::root || order.table.volumes.size() > kMaxVolumes) {
    return {.error = EINVAL};
  }
  constexpr FormatVersion kLaterVolumesVersion = 13;  // and reservations
  if (share.cluster_version() < kLaterVolumesVersion && !order.is_recovered &&
      (order.table.volumes.size() > kEarlyVolumes ||
       std::ranges::any_of(order.table.volumes, &VolumeEntry::reserved_bytes)))
    return {.error = EPROTONOSUPPORT};
  const VolumeTable* const present = state.find(volume_table_key());
  VolumeTable table = order.table;
  if (present) table.restore_dropped(*present);
  const uint64_t next = (present ? present->version : 0) + 1;
  if (present && table.version < next) {
    table.version = present->version;
    const bool is_repeat = encode(*present) == encode(table);
    return is_repeat ? Reply{.volumes = table} : Reply{.error = EAGAIN};
  }
  if (!order.is_recovered) {
    if (table.version != next) return {.error = EAGAIN};
    const bool takes_a_number = present && (table.volumes.size() > present->volumes.size() ||
                                            table.last_group > present->last_group);
    if (takes_a_number && !may_take_numbers) return {.error = EBUSY};
    table.advance_to(now);
  } else {
    // One of the lost time may have been finished, and written to, before that copy was told.
    for (size_t id = present ? present->volumes.size() : 0; id < table.volumes.size(); id++)
      table.volumes[id].is_disputed |=
          !table.volumes[id].is_attached && !table.volumes[id].is_vacant();
  }
  state.change(volume_table_key()) = table;
  state.keep();
  return {.volumes = table};
}

Reply obey(StateCache& state, const PinFolders& order) {
  const ShareRow share = *state.find(share_key());
  if (in_snapshot(order.folder)) return {.error = EROFS};
  Inheritance inheritance{static_cast<uint64_t>(share.cluster), share.secret, share.key_generation};
  for (Ino at = order.folder;; at = inheritance.above.back().inode.parent) {
    const InodeRow* const row = state.find(at);
    if (!row || row->is_ghost || !row->inode.is_folder() || row->inode.links == 0) {
      return {.error = ENOENT};
    }
    if (inheritance.above.size() == kMaxVolumeDepth) return {.error = ENAMETOOLONG};
    if (const WallChange change = wall_change_in(state);
        change.stage != Stage::over && change.folder == at) {
      return {.error = EAGAIN};
    }
    inheritance.above.push_back(ancestor_of(*row));
    if (is_volume_root(at)) break;
  }
  for (const Ancestor& folder : inheritance.above) {
    VolumeId& newest = state.change(inode_key(folder.inode.ino))->newest_below;
    newest = std::max(newest, order.below);
  }
  state.keep();
  return {.inheritance = std::move(inheritance)};
}

Reply obey(StateCache& state, const AnchorVolume& order) {
  const auto& [inheritance, root, has_new_site] = order;
  const VolumeId volume = state.find(share_key())->volume;
  const InodeRow* const present = state.find(root_of(volume));
  if (present && !has_new_site) return {};
  if (root.ino != root_of(volume) || inheritance.above.empty() ||
      inheritance.above.front().inode.ino != root.parent ||
      inheritance.above.back().inode.ino != Ino::root) {
    return {.error = EINVAL};
  }
  if (std::ranges::any_of(inheritance.above, check_name, &Ancestor::name_below))
    return {.error = EINVAL};
  // The path is the same, and so are the names on it.
  Ino old = present ? present->inode.parent : Ino::none;
  for (const Ancestor& folder : inheritance.above) {
    const InodeRow* const ghost = old == Ino::none ? nullptr : state.find(old);
    if (!ghost || !ghost->is_ghost) break;
    const Ino next = ghost->inode.parent;
    state.change(name_key(old, folder.name_below)).reset();
    state.change(inode_key(std::exchange(old, next))).reset();
  }
  ShareRow& share = *state.change(share_key());
  share.cluster = ClusterId{inheritance.cluster};
  share.secret = inheritance.secret;
  share.key_generation = std::max(share.key_generation, inheritance.key_generation);
  Ino below = root.ino;
  for (const Ancestor& folder : inheritance.above) {
    state.change(name_key(folder.inode.ino, folder.name_below)) =
        NameRow{std::exchange(below, folder.inode.ino), DT_DIR};
    // A WallChange may have come since the folder was pinned.
    std::optional<InodeRow>& ghost = state.change(inode_key(folder.inode.ino));
    if (ghost && ghost->inode.access_version >= folder.inode.access_version) continue;
    ghost = InodeRow{.is_ghost = true};
    copy_to_ghost(folder, *ghost);
  }
  std::optional<InodeRow>& row = state.change(inode_key(root.ino));
  if (!row) row = InodeRow{.inode = root};
  if (std::exchange(row->inode.parent, root.parent) != root.parent) row->inode.version++;
  row->homes = {{root.parent, 1}};
  state.keep();
  return {};
}

Reply obey(StateCache& state, const AdvanceWallChange& order) {
  const WallChange present = wall_change_in(state);
  if (present.number != order.number || present.stage != order.from) return {};
  state.change(wall_change_key())->stage = order.to;
  state.keep();
  return {};
}

Reply obey(StateCache& state, const SettleAgain& order) {
  const WallChange present = wall_change_in(state);
  if (present.number != order.number || present.stage != Stage::over) return {};
  const InodeRow* const row = state.find(order.folder);
  if (!row || row->is_ghost || row->newest_below == VolumeId::root) return {.error = EINVAL};
  state.change(wall_change_key()) =
      WallChange{std::max(present.number, order.ghosts_number) + 1, Stage::settling, order.folder};
  state.keep();
  return {};
}

Reply obey(StateCache& state, const UpdateGhost& order) {
  const Ino ino = order.folder.inode.ino;
  if (volume_of(ino) == state.find(share_key())->volume) return {.error = EINVAL};
  const InodeRow* const old = state.find(ino);
  const bool is_late = old && (old->wall_change > order.number ||
                               (old->wall_change == order.number && !old->loosened));
  if (is_late) return {};
  std::optional<InodeRow>& ghost = state.change(inode_key(ino));
  if (!ghost) ghost = InodeRow{.is_ghost = true};
  copy_to_ghost(order.folder, *ghost);
  ghost->wall_change = order.number;
  ghost->loosened = order.loosened;
  state.keep();
  return {};
}

Reply obey(StateCache& state, const NameGhost& order) {
  const ShareRow& share = *state.find(share_key());
  if (order.number < share.namings) return {.error = ECANCELED};
  // The volume that holds the name itself is told only the number.
  if (order.folder == Ino::none) {
    state.change(share_key())->namings = order.number;
    state.keep();
    return {};
  }
  if (check_name(order.name) != 0) return {.error = EINVAL};
  const InodeRow* const ghost = state.find(order.folder);
  if (!ghost || !ghost->is_ghost) return {};  // the volume is lost
  state.change(share_key())->namings = order.number;
  state.change(name_key(order.folder, order.name)) =
      order.leads_to == Ino::none ? std::nullopt : std::optional(NameRow{order.leads_to, DT_DIR});
  state.keep();
  return {};
}

Reply obey(StateCache& state, const UnpinFolder& order) {
  const InodeRow* const row = in_snapshot(order.folder) ? nullptr : state.find(order.folder);
  if (!row || row->newest_below == VolumeId::root || row->newest_below > order.last) return {};
  if (const WallChange change = wall_change_in(state);
      change.stage != Stage::over && change.folder == order.folder)
    return {.error = EAGAIN};
  state.change(inode_key(order.folder))->newest_below = VolumeId::root;
  state.keep();
  return {};
}

Reply obey(StateCache& state, const MarkNameless& order) {
  state.change(share_key())->is_nameless = order.is_nameless;
  state.keep();
  return {};
}

Reply obey(StateCache& state, const AdmitUsers&) {
  if (!state.find(share_key())->awaits_revocations) return {};
  state.change(share_key())->awaits_revocations = false;
  state.keep();
  return {};
}

}  // namespace

// Other volumes still have numbers from the lost time. Those that answer say which leases they have
// seen; this is for the rest.
void begin_founding(StateCache& state, NumberLeases& leases, bool holds_revocations) {
  constexpr uint64_t kLostLeases = 4 * kLeasesPerExtent, kLostWallChanges = 1'000'000;
  if (const ShareRow share = *state.find(share_key()); share.volume == VolumeId::root)
    leases.skip_past(share.leases + kLostLeases);
  std::optional<WallChange>& change = state.change(wall_change_key());
  (change ? *change : change.emplace()).number += kLostWallChanges;
  if (holds_revocations) {
    ShareRow& share = *state.change(share_key());
    share.awaits_revocations |= !std::exchange(share.has_whole_past, false);
  }
  state.keep();
}

void await_turn_to_pin(StateCache& state, WallTurns& turns) {
  wait_in_line(state, turns, 0, true);
  state.keep();
}

bool WallTurns::ask(uint32_t uid, bool owns) {
  std::erase_if(line_, [this](const Waiter& one) { return now_ - one.asked > kTurnKeptFor; });
  auto own = std::ranges::find(line_, uid, &Waiter::uid);
  if (own == line_.end()) {
    const auto first_guest = std::ranges::find(line_, false, &Waiter::owns);
    const auto place = uid == 0 ? line_.begin() : owns ? first_guest : line_.end();
    own = line_.insert(place, {uid, owns || uid == 0});
  }
  own->asked = now_;
  return own == line_.begin();
}

void WallTurns::leave(uint32_t uid) {
  std::erase_if(line_, [uid](const Waiter& one) { return one.uid == uid; });
}

bool WallTurns::has_had_its_time(uint64_t number) {
  if (std::exchange(awaited_, number) != number) awaited_since_ = now_;
  return now_ - awaited_since_ > kTurnKeptFor;
}

std::optional<int> guard_pinned_folders(StateCache& state, WallTurns& turns, uint32_t uid,
                                        const Plan& plan, const Mutation& mutation) {
  const Verb verb = mutation.verb;
  if (verb != Verb::rename && verb != Verb::set_attributes && verb != Verb::set_xattrs)
    return std::nullopt;
  for (const Touch& touch : std::span(plan.touches, plan.touch_count)) {
    if (touch.role == Touch::Role::folder || state.find(touch.ino)->newest_below == VolumeId::root)
      continue;
    if (verb == Verb::rename) return EBUSY;
    if (mutation.has(Mutation::kOnlyTests)) return guard_wall(state, turns, uid, touch, mutation);
    if (const int refusal =
            touch.changes_access ? guard_wall(state, turns, uid, touch, mutation) : 0)
      return refusal;
  }
  return std::nullopt;
}

void catch_up_with(StateCache& state, const VolumeTable& heard, Time now) {
  const VolumeTable* const row = state.find(volume_table_key());
  if (heard.version > (row ? row->version : 0)) obey(state, {heard, true}, now, true);
}

Reply manage_volumes(StateCache& state, const ManageVolumes& request, Time now,
                     bool may_take_numbers) {
  if (!state.find(share_key())) return {.error = EIO};
  const auto carry_out = [&]<class Order>(const Order& order) {
    if constexpr (std::is_same_v<Order, WriteVolumeTable>) {
      return obey(state, order, now, may_take_numbers);
    } else {
      return obey(state, order);
    }
  };
  return std::visit(carry_out, request.order);
}

}  // namespace ahead::server

// The table that says where each volume is, and what an administrator's commands ask of a volume's
// sequencer. docs/internals/volumes.md explains how they are used.
#pragma once

#include <algorithm>
#include <string>
#include <variant>
#include <vector>

#include "fs/volume.h"
#include "wire/protocol/access_lists.h"
#include "wire/protocol/codec.h"
#include "wire/protocol/revoke.h"
#include "wire/protocol/sites.h"
#include "wire/protocol/version.h"

namespace ahead::inline wire {

// Counts from 1, and is never used twice. The first group holds the root volume.
using GroupId = uint32_t;
inline constexpr GroupId kFirstGroup = 1;

// Servers that share one etcd and each hold all the group's volumes, or else a single server.
struct GroupEntry {
  GroupId id = 0;
  std::vector<std::string> servers;  // "host:port", for clients
  // Of every server that it has or had, from version 8 on. A copy of the cluster's
  // folder knows only those that it made.
  std::vector<uint32_t> numbers;
  // Random, and in each of its servers' server.toml; 0 if an earlier release added the group. Once
  // every disk has been lost, `id` can be given out again while servers still answer to it.
  uint64_t identity = 0;

  bool operator==(const GroupEntry&) const = default;
  AHEAD_FIELDS(id, servers)
  AHEAD_ADDED_FIELDS(numbers, identity)
};

// Ends the path of a half-made or deleted volume that has given that path up, and will never have a
// name.
inline constexpr std::string_view kAbandoned = "/(abandoned)";

struct VolumeEntry {
  // No volume has this number. A restore leaves such gaps, so that each keeps its old one.
  bool is_vacant() const { return group == 0; }
  bool is_deleted() const { return deleted_from != Ino::none; }
  // It is out of the share, but may still have files, or folders pinned above it.
  bool is_half_deleted() const { return is_deleted() && !above.empty(); }

  VolumeId id{};
  std::string path;        // of its root, from the share's, with no slash at either end
  std::vector<Ino> above;  // the folders on that path, from its root's parent up to Ino::root
  GroupId group = kFirstGroup;
  // Rises with each move. Each generation has a store and a log of its own.
  uint32_t generation = 0;
  uint64_t first_position = 0;  // this generation's log begins after that entry

  // While a move is under way.
  GroupId moving_to = 0;
  uint32_t next_generation = 0;  // never falls, so a move that was given up leaves nothing to reuse
  // The volume is frozen while its log holds a freeze with this number: see volumes/mover.h.
  uint32_t freeze = 1;

  // Which of its group's servers, counting round and round, should be its sequencer.
  uint32_t seat = 0;
  bool is_attached = false;  // its root has a name in the volume above
  // Two histories have used its number or a generation, so an old copy may have writes that the
  // present one lacks: see volumes/salvage.h.
  bool is_disputed = false;
  // A renaming or deletion has begun, so its root's name may no longer be the one in `path`.
  bool is_changing_name = false;
  uint64_t namings = 0;  // rises with each step of one, here or above: see NameGhost
  Ino deleted_from{};    // the folder that held its name
  // From version 13 on. Its group's other volumes leave it so much of each disk, less what it has.
  uint64_t reserved_bytes = 0;

  bool operator==(const VolumeEntry&) const = default;
  AHEAD_FIELDS(id, path, above, group, generation, first_position, moving_to, next_generation,
               freeze)
  AHEAD_ADDED_FIELDS(seat, is_attached, is_disputed, is_changing_name, namings, deleted_from,
                     reserved_bytes)
};

// From kStandbyVersion on, once the share has had a standby.
struct Sites {
  uint64_t share = 0;  // random, so that no other share's writ counts here
  // Each holds what the serving group of the same id does. `numbers` goes with `servers`.
  std::vector<GroupEntry> standby;
  std::optional<Promotion> promotion;  // that made the present site
  // The servers keep what the site before this one needs to return without copying everything.
  bool awaits_former_site = false;
  std::vector<ScratchVolume> scratch;

  AHEAD_FIELDS(share, standby, promotion, awaits_former_site, scratch)
};

// One row of the root volume. It is empty until a second group or volume, or a standby, is added.
struct VolumeTable {
  const VolumeEntry* find(VolumeId id) const {
    return static_cast<size_t>(id) < volumes.size() ? &volumes[static_cast<size_t>(id)] : nullptr;
  }
  const GroupEntry* find_group(GroupId id) const {
    const auto group = std::ranges::find(groups, id, &GroupEntry::id);
    return group == groups.end() ? nullptr : &*group;
  }
  // "host:port" of each server that holds the volume. Empty if the table does not have it.
  std::vector<std::string> servers_of(VolumeId id) const {
    const GroupEntry* const group = find(id) ? find_group(find(id)->group) : nullptr;
    return group ? group->servers : std::vector<std::string>();
  }

  bool has_standby() const { return sites && !sites->standby.empty(); }
  SiteNumber site() const { return sites && sites->promotion ? sites->promotion->site : 0; }

  // An earlier release drops the members that it does not know from a table that it changes or
  // passes on. This takes them from `whole`, which is the same table, or the one that was changed.
  void restore_dropped(const VolumeTable& whole) {
    last_reserved = std::max(last_reserved, whole.last_reserved);
    if (!sites) sites = whole.sites;
    for (VolumeEntry& entry : volumes) {
      const VolumeEntry* const was = whole.find(entry.id);
      if (!was || entry.namings != 0 || entry.path != was->path) continue;
      entry.namings = was->namings;
      entry.is_changing_name |= was->is_changing_name;
      if (!entry.is_deleted()) entry.deleted_from = was->deleted_from;
    }
    for (GroupEntry& group : groups) {
      const GroupEntry* const was = whole.find_group(group.id);
      if (was && group.identity == 0 &&
          std::ranges::find_first_of(group.servers, was->servers) != group.servers.end())
        group.identity = was->identity;
    }
  }

  void advance_to(Time now) { version = std::max<Time>(version, now / 1000); }

  // The lowest that none of the group's volumes has, so that their sequencers are spread evenly.
  uint32_t free_seat(GroupId group) const {
    std::vector<bool> is_taken(volumes.size() + 1);
    for (const VolumeEntry& one : volumes) {
      if (one.group == group && one.seat < is_taken.size()) is_taken[one.seat] = true;
    }
    return std::find(is_taken.begin(), is_taken.end(), false) - is_taken.begin();
  }

  // Each change raises it, to no less than the time of day. So a table from a time that the first
  // group has lost is older than any written since, however many changes it has seen.
  uint64_t version = 0;
  GroupId last_group = kFirstGroup;
  std::vector<GroupEntry> groups;
  std::vector<VolumeEntry> volumes;  // each at the index of its id
  // Those that the root volume has logged. They are here for the sake of a group that was down at
  // the time, or is added later.
  std::vector<Revoke> revocations;
  // No new volume gets this number or a lower one, though `volumes` may end before it. A restore
  // that goes volume by volume sets it, since each volume that fills a vacancy uses up a number.
  VolumeId last_reserved{};
  std::optional<Sites> sites;

  AHEAD_FIELDS(version, groups, volumes)
  AHEAD_ADDED_FIELDS(last_group, revocations, last_reserved, sites)
};

// What to dial to reach a volume on the server at "host:port": see wire/net/connection.h.
inline std::string address_of(VolumeId volume, const std::string& server) {
  if (volume == VolumeId::root) return server;
  return server + "/" + std::to_string(static_cast<uint32_t>(volume));
}

// Likewise for the requests of server/cluster/peers/messages.h that are about volumes.
inline std::string control_address_of(const std::string& server) { return server + "/control"; }
inline std::vector<std::string> control_addresses(std::vector<std::string> servers,
                                                  const std::string& name = "") {
  for (std::string& server : servers)
    server = control_address_of(server) + (name.empty() ? "" : "/" + name);
  return servers;
}

// A folder above a volume's root, as the volume keeps a copy of it.
struct Ancestor {
  Inode inode;
  Version named_at = 0;
  std::string name_below;  // the name in it that leads towards the volume
  AccessLists lists;

  AHEAD_FIELDS(inode, named_at, name_below)
  AHEAD_ADDED_FIELDS(lists)
};

// What the volumes above a new one hand down to it.
struct Inheritance {
  uint64_t cluster = 0;
  Hash secret;  // all volumes share it, so that one can check what another has signed
  uint64_t key_generation = 0;
  std::vector<Ancestor> above;  // from the root's parent upwards

  AHEAD_FIELDS(cluster, secret, key_generation, above)
};

// What decides who gets past a folder.
struct Wall {
  uint32_t mode = 0;  // as Inode::mode_without_list()
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::string list;

  bool operator==(const Wall&) const = default;
  AHEAD_FIELDS(mode, uid, gid)
  AHEAD_ADDED_FIELDS(list)
};

// A chmod, chown, setfacl or setxattr of a folder that has volumes below it, which have copies of
// its row. Such a mutation is refused with kWallIsChanging until they are ready for it:
//
//  1. The mount proposes it, by sending it with the flag kOnlyTests.
//  2. The servers loosen the copies, which then let pass whoever either the old wall or the new one
//     would, and no longer stand in for the folder when a guess is checked. So whoever walks the
//     path meets the folder itself, and sees it change at one moment.
//  3. The mutation is sent again, and passes.
//  4. The servers bring the copies up to date. Until then a set_attributes with no flag but
//     kOnlyTests fails with kWallIsChanging, so the call can return only once the wall holds
//     everywhere.
//
// Each volume keeps one such row. The servers finish or drop a change whose client has gone.
struct WallChange {
  enum class Stage : uint8_t { over, proposed, allowed, settling };

  uint64_t number = 0;  // rises with each
  Stage stage{};
  Ino folder{};
  Wall wall;

  AHEAD_FIELDS(number, stage, folder, wall)
};

// These two are for the root volume, and are answered with the table.
struct ReadVolumeTable {
  AHEAD_FIELDS()
};
// EAGAIN unless its version is one higher than the present one's. It is stored with a higher one.
// EBUSY if it adds a volume or a group, whose number a group that has not been heard may know of.
struct WriteVolumeTable {
  VolumeTable table;
  // It was written before, and the root volume may have lost it. Any higher version will do.
  bool is_recovered = false;

  AHEAD_FIELDS(table)
  AHEAD_ADDED_FIELDS(is_recovered)
};

// Marks the folder, and all above it in its own volume, as having a new volume below them. Answered
// with an Inheritance that lists those folders. `below` is the last number of a table that has that
// volume, by which a server can tell that its own copy of the table is too old.
struct PinFolders {
  Ino folder{};
  VolumeId below{};

  AHEAD_FIELDS(folder, below)
};

// Gives a new volume its root. It does nothing to one that has a root already.
struct AnchorVolume {
  Inheritance inheritance;
  Inode root;
  // From version 8: the folders above it have been lost and made again, so one that has a root
  // keeps that, and takes the new ones.
  bool has_new_site = false;

  AHEAD_FIELDS(inheritance, root)
  AHEAD_ADDED_FIELDS(has_new_site)
};

// Does nothing unless the volume's WallChange has that number, and is at stage `from`.
struct AdvanceWallChange {
  uint64_t number = 0;
  WallChange::Stage from{}, to{};

  AHEAD_FIELDS(number, from, to)
};

// Steps 2 and 4 of WallChange `number`, for a volume below. One that comes late does nothing.
struct UpdateGhost {
  uint64_t number = 0;
  Ancestor folder;
  std::optional<Wall> loosened;
  bool lacks_child = false;  // in answer to an AskGhost: no name in the folder leads to its `child`

  AHEAD_FIELDS(number, folder, loosened)
  AHEAD_ADDED_FIELDS(lacks_child)
};

// From version 8. Begins a WallChange at step 4, for a folder whose ghosts have gone astray. Does
// nothing unless the volume's last one has that number, and is over.
struct SettleAgain {
  uint64_t number = 0;
  Ino folder{};
  uint64_t ghosts_number = 0;  // the new one is higher

  AHEAD_FIELDS(number, folder, ghosts_number)
};

// For a root volume whose Reply to ListRevocations says that it awaits them: it has them all now.
struct AdmitUsers {
  AHEAD_FIELDS()
};

// From version 10. Sets the volume's copy of a name in a folder above it, or with Ino::none erases
// that. ECANCELED if it has obeyed one with a higher number.
struct NameGhost {
  uint64_t number = 0;
  Ino folder{};
  std::string name;
  Ino leads_to{};
  // Without this an erasure is a step of a deletion, and gives EPERM while a snapshot is locked.
  bool spares_volume = false;

  AHEAD_FIELDS(number, folder, name, leads_to)
  AHEAD_ADDED_FIELDS(spares_volume)
};

// From version 10. Undoes PinFolders for a folder that has no volume below it in a table whose last
// number is `last`, unless it has been pinned for a later one. EAGAIN during its WallChange.
struct UnpinFolder {
  Ino folder{};
  VolumeId last{};

  AHEAD_FIELDS(folder, last)
};

// From version 12. Sets ShareRow::is_nameless.
struct MarkNameless {
  bool is_nameless = false;

  AHEAD_FIELDS(is_nameless)
};

// From version 13. Takes all its locks in this volume from the stream that holds a lock on `file`,
// as if its client had been silent for too long. Does nothing if it holds none there.
struct FenceHolder {
  Ino file{};
  uint64_t stream = 0;

  AHEAD_FIELDS(file, stream)
};

// Only with a server's credentials, or else EACCES. Each is safe to repeat.
struct ManageVolumes {
  std::variant<ReadVolumeTable, WriteVolumeTable, PinFolders, AnchorVolume, AdvanceWallChange,
               UpdateGhost, SettleAgain, AdmitUsers, NameGhost, UnpinFolder, MarkNameless,
               FenceHolder>
      order;

  AHEAD_FIELDS(order)
};

// How a volume is doing on one server.
struct VolumeStatus {
  VolumeId id{};
  uint32_t generation = 0;
  bool is_arriving = false;  // the server is copying it, for a move
  bool is_sequencer = false;
  uint64_t applied = 0;  // the last entry in its store
  uint64_t durable = 0;  // while it is arriving: the last that a power cut would leave there
  uint64_t inodes = 0;   // an estimate
  uint64_t content_bytes = 0;
  uint64_t connections = 0;
  // Running totals, since the server began to hold it.
  uint64_t guesses = 0;
  uint64_t mutations = 0;
  uint64_t fetches = 0;
  uint64_t busy_nanoseconds = 0;  // of the sequencer's thread
  std::string trouble;            // why it is not served, or has not arrived yet
  uint64_t used_bytes = 0;        // as quotas count them
  uint64_t quota_bytes = 0;       // 0 if it has none
  uint64_t users_near_quota = 0;
  uint64_t snapshots = 0;
  uint64_t snapshot_overdue_seconds = 0;  // for the schedule that is furthest behind
  bool is_lost = false;                   // it has been made, and yet its store has no root
  uint64_t highest_lease = 0;             // of inode numbers, that any batch has brought to it
  bool lacks_descriptors = false;         // its server has too few for another volume
  bool is_closed = false;                 // to all but servers, for the reason in `trouble`
  FormatVersion newest_version = 0;       // of its server; 0 before version 9
  bool is_asleep = false;  // the rest is as it was when it fell asleep: see volumes/sleep.h
  bool is_full = false;    // its sequencer refuses writes for want of disk space

  AHEAD_FIELDS(id, generation, is_arriving, is_sequencer, applied, durable, inodes, content_bytes,
               connections, guesses, mutations, fetches, busy_nanoseconds, trouble)
  AHEAD_ADDED_FIELDS(used_bytes, quota_bytes, users_near_quota, snapshots, snapshot_overdue_seconds,
                     is_lost, highest_lease, lacks_descriptors, is_closed, newest_version,
                     is_asleep, is_full)
};

}  // namespace ahead::inline wire

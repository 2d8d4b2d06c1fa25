// `ahead volume ...`. Each can be interrupted and run again.
#include <dirent.h>

#include <iostream>
#include <thread>

#include "base/log.h"
#include "fs/snapshot.h"
#include "tools/admin/commands.h"
#include "tools/backup/restore.h"
#include "tools/control/undone_deletions.h"
#include "tools/control/volume_moves.h"
#include "tools/control/volume_names.h"
#include "tools/control/volume_root.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;
using client::DirectLink;

// Where a new volume is to be.
struct Site {
  std::vector<Ino> above;  // as in VolumeEntry
  Time mtime = 0;          // of the first of those
  Ino occupant{};          // an empty folder, or the volume's root from an earlier try
  Inode folder;            // if it is the first
};

Result<Site> look_at_site(DirectLink& link, const std::vector<std::string>& names) {
  std::vector<Name> found;
  std::map<Ino, Inode> inodes;
  const Status walked = link.ask(FetchPath{Ino::root, names}, [&](const Reply& reply, bool) {
    for (const Names& step : reply.facts.names) found.push_back(step.names.at(0));
    for (const Inode& inode : reply.facts.inodes) inodes[inode.ino] = inode;
    return Status();
  });
  // A volume that is lost still has its name.
  if (!walked && (walked.error().code != ESTALE || found.size() != names.size() ||
                  !is_volume_root(found.back().ino)))
    return walked.error();
  if (std::ranges::any_of(found, in_snapshot, &Name::ino))
    return Error{EROFS, "/" + joined(names) + " is among the snapshots, which cannot be changed"};
  Site site{{Ino::root}};
  for (size_t i = 0; i + 1 < names.size(); i++) {
    if (i >= found.size() || found[i].type != DT_DIR) {
      return Error{ENOTDIR,
                   "/" + joined(std::span(names).first(i + 1)) + " is not a folder: make it first"};
    }
    site.above.insert(site.above.begin(), found[i].ino);
  }
  site.mtime = inodes[site.above.front()].mtime;
  site.occupant = found.back().ino;
  if (site.occupant == Ino::none || is_volume_root(site.occupant)) return site;
  site.folder = inodes[site.occupant];
  if (site.folder.is_folder() && site.folder.size == 0) return site;
  return Error{EEXIST, "/" + joined(names) + " exists, and is not an empty folder"};
}

// A restore ends by giving folders their owners and modes, which it could not once they are pinned.
Status check_whole(const Arguments& arguments, const Site& site) {
  for (const Ino folder : site.above) {
    if (!is_volume_root(folder)) continue;
    const auto link = reach_as_administrator(arguments, volume_of(folder));
    AHEAD_TRY(link);
    const auto is_half_restored = has_unfinished_restore(**link, folder);
    AHEAD_TRY(is_half_restored);
    if (*is_half_restored)
      return Error{EBUSY, "a volume above it is half restored: finish that restore first"};
  }
  return {};
}

// From here on those folders change only together with the copies that the new volume gets.
Result<Inheritance> pin(const Arguments& arguments, const Site& site,
                        const std::vector<std::string>& names, VolumeId below) {
  Inheritance whole;
  while (whole.above.size() < site.above.size()) {
    const Ino folder = site.above[whole.above.size()];
    const auto link = reach_as_administrator(arguments, volume_of(folder));
    AHEAD_TRY(link);
    auto reply = (*link)->ask(ManageVolumes{PinFolders{folder, below}});
    const auto is_busy = [&] { return !reply && reply.error().code == EAGAIN; };
    for (const auto end = Clock::now() + 15s; is_busy() && Clock::now() < end;) {
      std::this_thread::sleep_for(100ms);
      reply = (*link)->ask(ManageVolumes{PinFolders{folder, below}});
    }
    if (is_busy()) return Error{EAGAIN, "a folder above it is being changed: try again"};
    AHEAD_TRY(reply);
    if (!reply->inheritance) return Error{EPROTO, "a malformed answer"};
    reply->inheritance->above.insert(reply->inheritance->above.begin(), whole.above.begin(),
                                     whole.above.end());
    whole = std::move(*reply->inheritance);
  }
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto again = look_at_site(**link, names);
  AHEAD_TRY(again);
  if (again->above != site.above || whole.above.size() != names.size()) {
    return Error{EAGAIN, "a folder above it has just been renamed: try again"};
  }
  for (size_t i = 0; i < names.size(); i++) whole.above[i].name_below = names[names.size() - 1 - i];
  return whole;
}

Status anchor(const Arguments& arguments, DirectLink& root, AnchorVolume order) {
  const auto link = reach_as_administrator(arguments, volume_of(order.root.ino));
  AHEAD_TRY(link);
  // A half-made one may have got its root from a root volume that has since been lost.
  order.has_new_site |=
      (*link)->welcome().root.is_folder() && (*link)->welcome().cluster != root.welcome().cluster;
  // Whoever revokes somebody from now on finds this volume in the table.
  const auto revoked = root.ask(ListRevocations{});
  AHEAD_TRY(revoked);
  for (const Revoke& one : revoked->revocations) AHEAD_TRY((*link)->ask(one));
  AHEAD_TRY((*link)->ask(ManageVolumes{order}));
  return {};
}

// An earlier try may have made the root with other options. Once it has a name it is the users'.
Status match_root(const Arguments& arguments, const Inode& wanted, bool has_name) {
  const auto link = reach_as_administrator(arguments, volume_of(wanted.ino));
  AHEAD_TRY(link);
  const Inode& root = (*link)->welcome().root;
  if (root.mode == wanted.mode && root.uid == wanted.uid && root.gid == wanted.gid) return {};
  if (has_name) {
    std::cerr << "An earlier try has put it in use, so its root keeps its owner and mode.\n";
    return {};
  }
  (*link)->add({.verb = Verb::set_attributes,
                .flags = Mutation::kSetUid | Mutation::kSetGid | Mutation::kSetMode,
                .time = wall_time().count(),
                .ino = wanted.ino,
                .mode = wanted.mode,
                .uid = wanted.uid,
                .gid = wanted.gid});
  return (*link)->save();
}

Status attach(DirectLink& link, const Site& site, const std::string& name, Ino root,
              ParentTime parent_time) {
  if (site.occupant == root) return {};
  const Time now = wall_time().count();
  const Ino folder = site.above.front();
  if (site.occupant != Ino::none) {
    link.add({.verb = Verb::remove,
              .flags = Mutation::kFolder,
              .time = now,
              .folder = folder,
              .name = name});
  }
  link.add({.verb = Verb::create,
            .time = now,
            .ino = root,
            .folder = folder,
            .name = name,
            .mode = S_IFDIR});
  if (parent_time == ParentTime::kept) {
    link.add({.verb = Verb::set_attributes,
              .flags = Mutation::kSetMtime,
              .time = now,
              .ino = folder,
              .mtime = site.mtime});
  }
  return link.save();
}

// Returns whether there was anything to do. A volume that is lost gets `root`.
Result<bool> mend(const Arguments& arguments, const VolumeEntry& volume,
                  std::optional<Inode> root) {
  if (volume.id == VolumeId::root) return false;
  const auto names = names_on(volume.path);
  AHEAD_TRY(names);
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  // A group that has lost its disks may know only servers that have been replaced since.
  if (volume.group != kFirstGroup) offer_table(arguments, **link, volume.id);
  const auto own = reach_as_administrator(arguments, volume.id);
  AHEAD_TRY(own);
  const auto site = look_at_site(**link, *names);
  AHEAD_TRY(site);
  const bool is_lost = !(*own)->welcome().root.is_folder();
  const bool has_name = site->occupant == root_of(volume.id);
  // A root volume that is made anew has another id and secret, but its root has the same number.
  const bool is_of_this_share = (*own)->welcome().cluster == (*link)->welcome().cluster;
  if (!is_lost && has_name && is_of_this_share && site->above == volume.above) return false;
  if (!has_name) {
    const auto other = name_of_volume(**link, site->above.front(), volume.id);
    AHEAD_TRY(other);
    if (!other->empty())
      return Error{EEXIST, "/" + volume.path + " is now named " + *other +
                               ": run `ahead volume rename` again"};
  }
  if (is_lost && !root) {
    return Error{
        EEXIST, "/" + volume.path + " is " + kVolumeIsLost + "; to give its files up, add --empty"};
  }
  AHEAD_TRY(check_whole(arguments, *site));
  if (is_lost) AHEAD_TRY(tell_restore_of_loss(**link, volume.id, true));
  const auto note_above = [&](const std::vector<Ino>& above) {
    return change_volume_table(arguments, **link, [&](VolumeTable& now) {
      now.volumes[static_cast<size_t>(volume.id)].above = above;
      return Status();
    });
  };
  // The root is there twice until the ghosts are in place, so that another try sees work to do.
  std::vector<Ino> unfinished = site->above;
  unfinished.push_back(Ino::root);
  const auto table = note_above(unfinished);
  AHEAD_TRY(table);
  // A chmod of a folder reaches the volumes that lie below it in its sequencer's copy of the table.
  // The table has not grown, so PinFolders cannot show that sequencer that its copy is too old.
  for (const Ino folder : site->above) {
    if (is_volume_root(folder)) AHEAD_TRY(deliver_table(arguments, **link, volume_of(folder)));
  }
  const auto inheritance = pin(arguments, *site, *names, table->volumes.back().id);
  AHEAD_TRY(inheritance);
  if (!is_lost) root = (*own)->welcome().root;
  root->ino = root_of(volume.id);
  root->parent = site->above.front();
  AHEAD_TRY(anchor(arguments, **link, {*inheritance, *root, !is_lost}));
  AHEAD_TRY(note_above(site->above));
  AHEAD_TRY(attach(**link, *site, names->back(), root->ino, ParentTime::kept));
  std::cout << "/" << volume.path
            << (is_lost    ? " was lost, and has a new root.\n"
                : has_name ? " lay below lost folders, and now goes by the new ones.\n"
                           : " had lost its name, and has it again.\n");
  return true;
}

// The volumes further down have kept their names, but may go by folders that were lost.
Result<bool> mend_volumes_below(const Arguments& arguments, const VolumeEntry& top) {
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto table = read_volume_table(arguments, **link);
  AHEAD_TRY(table);
  bool has_mended = false;
  for (const VolumeEntry& below : table->volumes) {
    if (std::ranges::count(below.above, root_of(top.id)) == 0) continue;
    if (!below.is_attached && !has_its_name(arguments, below)) continue;
    const auto mended = mend(arguments, below, std::nullopt);
    if (mended) {
      has_mended |= *mended;
    } else {
      std::cerr << "/" << below.path << " has not been mended (" << mended.error().message
                << "): `ahead volume create` tries again.\n";
    }
  }
  return has_mended;
}

// A half-made volume without a name has files only if group 1 has gone back in time since it was
// finished. Unless that is known to have happened, one whose group is down must not keep its path
// from being used.
Result<bool> has_files(const Arguments& arguments, const VolumeEntry& volume) {
  const auto link = volume.is_disputed ? reach_as_administrator(arguments, volume.id)
                                       : reach_within_seconds(arguments, volume.id);
  if (link) return (*link)->welcome().root.size > 0;
  if (!volume.is_disputed) return false;
  return Error{link.error().code,
               concat("group ", volume.group, " may have files in /", volume.path,
                      ": start that group, or remove it (", link.error().message, ")")};
}

// The table always grows, even if the volume takes a vacant number: see PinFolders.
Status add_entry(VolumeTable& table, VolumeEntry& volume, const Numbering& numbering) {
  const VolumeEntry* const holder = numbering.wanted ? table.find(*numbering.wanted) : nullptr;
  const size_t id = numbering.wanted && (!holder || holder->is_vacant())
                        ? static_cast<size_t>(*numbering.wanted)
                        : std::max({table.volumes.size(), numbering.least_other,
                                    static_cast<size_t>(table.last_reserved) + 1});
  if (numbering.is_exact && id != numbering.least_other)
    return Error{EEXIST, concat("the numbers before ", id, " have been used or given up")};
  const size_t size = std::max(id, table.volumes.size()) + 1;
  if (size > kMaxVolumes)
    return Error{ENOSPC, concat("a share can have only ", kMaxVolumes, " volumes in its life")};
  add_vacancies(table, size);
  volume.id = VolumeId(id);
  table.volumes[id] = volume;
  return {};
}

// An earlier release would take such a volume's inodes for another's.
Status check_knows_later_volumes(const Arguments& arguments) {
  constexpr FormatVersion kLaterVolumesVersion = 13;
  const auto survey = VolumeSurvey::take(arguments, false);
  AHEAD_TRY(survey);
  if (survey->oldest_release >= kLaterVolumesVersion) return {};
  return Error{EPROTONOSUPPORT, concat("upgrade every server before volume ", kEarlyVolumes)};
}

Status create(const Arguments& arguments, ParentTime parent_time, const Numbering& numbering) {
  const auto names = names_of_new_path(arguments.text("PATH"));
  AHEAD_TRY(names);
  const std::string path = joined(*names);
  auto root = new_root(arguments);
  AHEAD_TRY(root);
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  AHEAD_TRY(await_forgotten_groups(arguments, **link));
  const auto settled = settle_path(arguments, **link, path);
  AHEAD_TRY(settled);
  const auto unchanged =
      change_volume_table(arguments, **link, [](VolumeTable&) { return Status(); });
  AHEAD_TRY(unchanged);
  if (!arguments.has("--empty") && is_root_lost(arguments, **link, *unchanged))
    return Error{ENOENT, concat(kRootIsLost, "; to give its files up, add --empty")};
  if (const auto present = volume_at(*unchanged, path)) {
    const auto mended =
        mend(arguments, *present, arguments.has("--empty") ? std::optional(*root) : std::nullopt);
    AHEAD_TRY(mended);
    const auto mended_below = mend_volumes_below(arguments, *present);
    AHEAD_TRY(mended_below);
    if (*mended || *mended_below || *settled == Settled::back_in_table) return {};
    return Error{EEXIST, "/" + path + " is a volume already"};
  }
  const auto site = look_at_site(**link, *names);
  AHEAD_TRY(site);
  if (parent_time == ParentTime::now) AHEAD_TRY(check_nothing_opens(arguments, site->folder));
  AHEAD_TRY(check_whole(arguments, *site));
  const auto old = std::ranges::find(unchanged->volumes, path, &VolumeEntry::path);
  const bool is_nameless = old != unchanged->volumes.end() && site->occupant != root_of(old->id) &&
                           unchanged->find_group(old->group);
  const Result<bool> was_finished = is_nameless ? has_files(arguments, *old) : false;
  AHEAD_TRY(was_finished);
  if (*was_finished) {
    AHEAD_TRY(change_volume_table(arguments, **link, [&](VolumeTable& table) {
      for (VolumeEntry& one : table.volumes) one.is_attached |= one.path == path;
      return Status();
    }));
    return create(arguments, parent_time, numbering);
  }

  VolumeEntry made;
  bool is_resumed = false;
  bool has_turned_up = false;  // as when another group has just put it back in the table
  const auto entered = change_volume_table(arguments, **link, [&](VolumeTable& table) -> Status {
    if ((has_turned_up = bool(volume_at(table, path)))) return {};
    AHEAD_TRY(check_no_name_is_changing(table));
    const auto group =
        arguments.has("--group") ? group_in(table, arguments, "--group") : emptiest_group(table);
    AHEAD_TRY(group);
    // An earlier try may have got this far, with a group that is down or folders that have since
    // been renamed. It then gives up its path.
    for (VolumeEntry& other : table.volumes) {
      const bool has_name = site->occupant == root_of(other.id);
      if (other.path == path && !has_name && (other.group != *group || other.above != site->above))
        other.path += kAbandoned;
    }
    const auto begun = std::ranges::find(table.volumes, path, &VolumeEntry::path);
    if ((is_resumed = begun != table.volumes.end())) {
      made = *begun;
      return {};
    }
    made = {.path = path, .above = site->above, .group = *group, .seat = table.free_seat(*group)};
    AHEAD_TRY(check_descriptors(arguments, *table.find_group(*group)));
    AHEAD_TRY(add_entry(table, made, numbering));
    return is_later(made.id) ? check_knows_later_volumes(arguments) : Status();
  });
  AHEAD_TRY(entered);
  if (has_turned_up) return create(arguments, parent_time, numbering);
  // Only now, so that whoever changes one of those folders finds this volume in the table.
  const auto inheritance = pin(arguments, *site, *names, entered->volumes.back().id);
  AHEAD_TRY(inheritance);
  root->ino = root_of(made.id);
  root->parent = site->above.front();
  AHEAD_TRY(anchor(arguments, **link, {*inheritance, *root}));
  if (is_resumed) AHEAD_TRY(match_root(arguments, *root, site->occupant == root->ino));
  // The wait for its group may have been long, and somebody may have given up on it meanwhile.
  const auto check_wanted = [&](VolumeTable& table) -> Status {
    const VolumeEntry* const entry = table.find(made.id);
    if (entry && entry->path == path && table.find_group(entry->group)) return {};
    return Error{ECANCELED, "somebody else has made it anew, or removed its group"};
  };
  AHEAD_TRY(change_volume_table(arguments, **link, check_wanted));
  AHEAD_TRY(attach(**link, *site, names->back(), root->ino, parent_time));
  AHEAD_TRY(change_volume_table(arguments, **link, [&](VolumeTable& table) -> Status {
    AHEAD_TRY(check_wanted(table));
    table.volumes[static_cast<size_t>(made.id)].is_attached = true;
    return {};
  }));
  // `ahead volume list` goes by the servers' copies, and would call it half made.
  offer_table(arguments, **link, made.id);
  std::cout << "/" << path << " is volume " << uint32_t(made.id) << ", on group " << made.group
            << ".\n";
  return {};
}

Status create_by_order(const Arguments& arguments) {
  if (!arguments.has("--number")) return create(arguments, ParentTime::now, {});
  const auto number = arguments.number("--number", 1, kMaxVolumes - 1);
  AHEAD_TRY(number);
  return create(arguments, ParentTime::now, {.least_other = *number, .is_exact = true});
}

Status list(const Arguments& arguments) {
  auto survey = VolumeSurvey::take(arguments, true);
  AHEAD_TRY(survey);
  if (const Status added = list_undone_deletions(arguments, *survey); !added)
    std::cerr << "The list may lack a volume: " << added.error().message << "\n";
  note_lost_root(arguments, *survey);
  arguments.has("--json") ? survey->print_json() : survey->print();
  return {};
}

}  // namespace

Status create_volume(const Arguments& arguments, ParentTime parent_time, Numbering numbering) {
  return create(arguments, parent_time, numbering);
}

bool has_its_name(const Arguments& arguments, const VolumeEntry& volume) {
  if (volume.path.ends_with(kAbandoned)) return false;
  const auto names = names_on(volume.path);
  const auto root = reach_as_administrator(arguments);
  if (!names || !root) return false;
  const auto found = look_up_folder(**root, *names);
  return found && found->ino == root_of(volume.id);
}

Status mend_volume(const Arguments& arguments, const VolumeEntry& volume) {
  const Time now = wall_time().count();
  AHEAD_TRY(mend(
      arguments, volume,
      Inode{.mode = kRootAwaitsRestore, .links = 2, .atime = now, .mtime = now, .ctime = now}));
  return {};
}

std::vector<Command> volume_commands() {
  const Parameter folder = {"DIR", "The folder that `ahead cluster init` made"};
  const Parameter path = {"PATH", "The volume's root, relative to the share's"};
  const Parameter patience = {"--patience TIME", "How long to wait for an answer", "60s"};
  return {
      {"volume", "Give parts of the share sequencers and disks of their own"},
      {"volume create",
       "Make PATH, which must be absent or an empty folder, the root of a new volume",
       {folder,
        path,
        {"--group G", "The group of servers to hold it; by default, the one with the fewest"},
        {"--owner IDS",
         "Of its root, as USER:GROUP, by name or number; by default root, or in a lab you"},
        {"--mode MODE", "Of its root, in octal; by default 755, or in a lab 777"},
        {"--number N",
         "Its number, as for shared hosts' certificates. Unused ones before it are given up"},
        // Off, since it gives files up for good. Give it to use the path again when the volume is
        // in no backup. There is no gain to measure. See
        // journal/bugs/an-empty-store-passed-for-a-volume.md.
        {"--empty", "If the volume at PATH, or the root volume, has been lost, give its files up"},
        patience},
       create_by_order},
      {"volume move",
       "Move a volume to another group while it is in use. The servers carry on if this is "
       "interrupted; to give a move up, name the group that the volume is on",
       {folder, path, {"--group G", "Where to"}, patience},
       move_volume},
      {"volume rename",
       "Give a volume another name in the same folder, while it is in use",
       {folder, path, {"TO", "Its new path"}, patience},
       rename_volume},
      {"volume delete",
       "Take a volume out of the share for good; its number is never used again",
       {folder,
        path,
        // Off, so that a mistyped path loses nothing. There is no gain to measure. See
        // journal/volume-names.md.
        {"--destroy", "Delete it even if it has files or snapshots"},
        patience},
       delete_volume},
      {"volume list",
       "Show each volume's group, sequencer, size and load",
       {folder, {"--json", "Print it as JSON"}},
       list},
      {"group drain",
       "Move a group's volumes to the other groups, one at a time",
       {folder, {"GROUP", "Its number"}, patience},
       drain_group},
  };
}

}  // namespace ahead::tools

#include "tools/control/volume_names.h"

#include <iostream>
#include <random>
#include <thread>

#include "base/log.h"
#include "fs/sealed_volume.h"
#include "fs/snapshot.h"
#include "tools/control/look_up.h"
#include "tools/control/undone_deletions.h"
#include "tools/control/volume_emptying.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;
using client::DirectLink;

bool lies_below(const VolumeEntry& volume, Ino folder) {
  return !volume.path.ends_with(kAbandoned) && std::ranges::count(volume.above, folder) > 0;
}

bool is_at_or_below(const VolumeEntry& volume, VolumeId top) {
  return volume.id == top || lies_below(volume, root_of(top));
}

VolumeEntry& entry_in(VolumeTable& table, VolumeId id) {
  return table.volumes.at(static_cast<size_t>(id));
}

Status unfinished(const Status& outcome) {
  if (outcome) return {};
  return Error{outcome.error().code, outcome.error().message + "; run this again to finish"};
}

// `ahead volume list` goes by the servers' copies of the table, which follow it within a moment.
void await_copies(const Arguments& arguments, const VolumeTable& table) {
  for (const auto end = Clock::now() + 30s; Clock::now() < end; std::this_thread::sleep_for(20ms)) {
    const auto survey = VolumeSurvey::take(arguments, false);
    if (survey ? survey->table.version >= table.version : survey.error().code != EHOSTDOWN) return;
  }
}

// One change of a volume's name. That volume, and each below it, confirms jobs' guesses about the
// name from a copy of its own. So the copies go before the name changes, and come back afterwards.
class Naming {
 public:
  Naming(const Arguments& arguments, DirectLink& root, VolumeEntry volume)
      : arguments_(arguments), root_(root), volume_(std::move(volume)) {}

  // It changes nothing if a group that will be needed is down or too old, or if `check` fails.
  Status begin(const std::function<Status(const VolumeTable&)>& check) {
    // Two commands that wrote the same table would each take the other's for its own.
    const uint64_t rise = uint64_t{2} + std::random_device()();
    const auto change = [&](VolumeTable& table) -> Status {
      const VolumeEntry& entry = entry_in(table, volume_.id);
      if (entry.path != volume_.path || entry.above != volume_.above) return overtaken();
      AHEAD_TRY(check_no_name_is_changing(table, volume_.id));
      AHEAD_TRY(check(table));
      for (const VolumeId above : {VolumeId::root, volume_of(parent())})
        AHEAD_TRY(check_reachable(above));
      for (VolumeEntry& one : table.volumes) {
        if (!is_at_or_below(one, volume_.id)) continue;
        if (!one.is_attached)
          return Error{EBUSY, "/" + one.path + " is half made: run `ahead volume create` again"};
        AHEAD_TRY(check_reachable(one.id));
        one.namings += rise;
      }
      entry_in(table, volume_of(parent())).namings += rise;
      entry_in(table, volume_.id).is_changing_name = true;
      return {};
    };
    return assign(table_, change_volume_table(arguments_, root_, change));
  }

  // An empty name takes the volume out of the share.
  Status set_name(const std::string& name) {
    const auto link = reach_as_administrator(arguments_, volume_of(parent()));
    AHEAD_TRY(link);
    const uint64_t number = entry_in(table_, volume_of(parent())).namings;
    AHEAD_TRY(tell(**link, {.number = number}));
    const auto present = name_of_volume(**link, parent(), volume_.id);
    AHEAD_TRY(present);
    if (present->empty() && !name.empty()) return nameless(volume_);
    if (*present != name) {
      AHEAD_TRY(tell_ghosts(*present, Ino::none, !name.empty()));
      (*link)->add({.verb = name.empty() ? Verb::remove : Verb::rename,
                    .flags = Mutation::kOfVolume,
                    .time = wall_time().count(),
                    .folder = parent(),
                    .name = *present,
                    .to_folder = parent(),
                    .to_name = name,
                    .offset = number});
      if (const Status saved = (*link)->save(); !saved) return explained(saved.error());
    }
    return name.empty() ? Status() : tell_ghosts(name, root_of(volume_.id), true);
  }

  // `change` is given the entry of the volume, and of each below it.
  Status end(const std::function<void(VolumeEntry&)>& change) {
    const auto changed = change_volume_table(arguments_, root_, [&](VolumeTable& table) -> Status {
      if (entry_in(table, volume_.id).namings != entry_in(table_, volume_.id).namings)
        return overtaken();
      for (VolumeEntry& one : table.volumes) {
        if (!is_at_or_below(one, volume_.id)) continue;
        one.namings++;
        one.is_changing_name = false;
        change(one);
      }
      return {};
    });
    AHEAD_TRY(changed);
    if (volume_.group != kFirstGroup) offer_table(arguments_, root_, volume_.id);
    await_copies(arguments_, *changed);
    return {};
  }

  static Error nameless(const VolumeEntry& volume) {
    return {ENOENT, "/" + volume.path + " has lost its name: `ahead volume create` gives it back"};
  }

 private:
  Ino parent() const { return volume_.above.front(); }
  Error overtaken() const { return {ECANCELED, "somebody else has changed /" + volume_.path}; }

  Error explained(const Error& error) const {
    return error.code == ECANCELED ? overtaken() : error;
  }

  Status tell(DirectLink& link, const NameGhost& order) const {
    const auto told = link.ask(ManageVolumes{order});
    return told ? Status() : explained(told.error());
  }

  // Nothing is changed until every volume that is to hear of it has answered.
  Status check_reachable(VolumeId volume) const {
    const auto link = reach_as_administrator(arguments_, volume);
    AHEAD_TRY(link);
    return {};
  }

  Status tell_ghosts(const std::string& name, Ino leads_to, bool is_renaming) const {
    for (const VolumeEntry& one : table_.volumes) {
      if (!is_at_or_below(one, volume_.id)) continue;
      const auto link = reach_as_administrator(arguments_, one.id);
      AHEAD_TRY(link);
      const uint64_t number = one.namings - (leads_to == Ino::none);
      AHEAD_TRY(tell(**link, {number, parent(), name, leads_to, is_renaming}));
    }
    return {};
  }

  const Arguments& arguments_;
  DirectLink& root_;
  const VolumeEntry volume_;
  VolumeTable table_;  // as begin() left it
};

// Those that have no other volume below them become folders like any other.
Status unpin(const Arguments& arguments, const VolumeTable& table,
             const std::vector<Ino>& folders) {
  for (const Ino folder : folders) {
    const auto needs_it = [&](const VolumeEntry& other) { return lies_below(other, folder); };
    if (std::ranges::any_of(table.volumes, needs_it)) continue;
    const auto link = reach_as_administrator(arguments, volume_of(folder));
    AHEAD_TRY(link);
    for (const auto end = Clock::now() + 60s;; std::this_thread::sleep_for(100ms)) {
      const auto reply = (*link)->ask(ManageVolumes{UnpinFolder{folder, table.volumes.back().id}});
      if (reply) break;
      if (reply.error().code != EAGAIN || Clock::now() > end) return reply.error();
    }
  }
  return {};
}

Status check_deletable(const VolumeTable& table, VolumeId id) {
  for (const VolumeEntry& other : table.volumes) {
    if (lies_below(other, root_of(id)))
      return Error{ENOTEMPTY, "the volume /" + other.path + " lies in it: delete that first"};
  }
  if (table.find(id)->moving_to != 0) return Error{EBUSY, "it is being moved to another group"};
  return {};
}

Status take_out_of_share(const Arguments& arguments, DirectLink& root, const VolumeTable& table,
                         const VolumeEntry& volume) {
  if (volume.id == VolumeId::root) return Error{EINVAL, "the root volume cannot be deleted"};
  const auto check = [&](const VolumeTable& now) -> Status {
    AHEAD_TRY(check_deletable(now, volume.id));
    AHEAD_TRY(check_volume_is_unlocked(arguments, volume));
    return arguments.has("--destroy") ? Status() : check_volume_is_empty(arguments, volume);
  };
  Naming naming(arguments, root, volume);
  AHEAD_TRY(naming.begin(check));
  AHEAD_TRY(unfinished(unpin(arguments, table, {root_of(volume.id)})));
  if (!arguments.has("--destroy")) {
    if (Status closed = close_empty_volume(arguments, volume); !closed) {
      AHEAD_TRY(unfinished(naming.end([](VolumeEntry&) {})));
      return closed;
    }
  }
  AHEAD_TRY(unfinished(naming.set_name("")));
  return unfinished(naming.end([](VolumeEntry& entry) {
    entry.is_attached = false;
    entry.path += kAbandoned;
    entry.deleted_from = entry.above.front();
  }));
}

// Emptying takes long, and an idle link would lapse meanwhile. So each step makes its own.
Status clear_away(const Arguments& arguments, VolumeId id) {
  auto root = reach_as_administrator(arguments);
  AHEAD_TRY(root);
  const auto table = read_volume_table(arguments, **root);
  AHEAD_TRY(table);
  const VolumeEntry& volume = *table->find(id);
  if (!volume.is_deleted()) return Error{ECANCELED, "group 1 has forgotten the deletion"};
  AHEAD_TRY(unpin(arguments, *table, volume.above));
  if (table->find_group(volume.group)) AHEAD_TRY(empty_volume(arguments, volume));
  AHEAD_TRY(assign(*root, reach_as_administrator(arguments)));
  const auto changed = change_volume_table(arguments, **root, [&](VolumeTable& now) {
    entry_in(now, id).above.clear();
    return Status();
  });
  AHEAD_TRY(changed);
  await_copies(arguments, *changed);
  return {};
}

// `named` is the deleted volume's entry_by_name().
Status remove_name_again(const Arguments& arguments, const VolumeTable& table,
                         const VolumeEntry& named) {
  if (table.find_group(named.group)) {
    const auto own = reach_as_administrator(arguments, named.id);
    AHEAD_TRY(own);
    if (!is_sealed((*own)->welcome().root)) AHEAD_TRY(close_empty_volume(arguments, named));
  }
  AHEAD_TRY(unpin(arguments, table, named.above));
  const Ino folder = named.above.front();
  const std::string name = named.path.substr(named.path.rfind('/') + 1);
  const auto link = reach_as_administrator(arguments, volume_of(folder));
  AHEAD_TRY(link);
  // The guess does what the number of a Naming would: it stops a command that has been overtaken.
  (*link)->require({Aspect::name, folder, name, uint64_t(root_of(named.id))});
  (*link)->add({.verb = Verb::remove,
                .flags = Mutation::kOfVolume,
                .time = wall_time().count(),
                .folder = folder,
                .name = name,
                .offset = UINT64_MAX});
  return (*link)->save();
}

Status give_name(const Arguments& arguments, DirectLink& root, const VolumeEntry& volume,
                 const std::string& path) {
  const std::string name = path.substr(path.rfind('/') + 1);
  const auto check = [&](const VolumeTable& table) -> Status {
    const auto beside = names_in(root, volume.above.front());
    AHEAD_TRY(beside);
    if (std::ranges::count(*beside, root_of(volume.id), &Name::ino) == 0)
      return Naming::nameless(volume);
    const auto occupant = std::ranges::find(*beside, name, &Name::name);
    const auto namesake = std::ranges::find(table.volumes, path, &VolumeEntry::path);
    const bool is_taken = (occupant != beside->end() && occupant->ino != root_of(volume.id)) ||
                          (namesake != table.volumes.end() && namesake->id != volume.id);
    return is_taken ? Error{EEXIST, "/" + path + " exists"} : Status();
  };
  Naming naming(arguments, root, volume);
  AHEAD_TRY(naming.begin(check));
  AHEAD_TRY(unfinished(naming.set_name(name)));
  AHEAD_TRY(unfinished(loosen_seal(arguments, volume)));
  AHEAD_TRY(unfinished(
      naming.end([&](VolumeEntry& entry) { entry.path.replace(0, volume.path.size(), path); })));
  std::cout << "Volume " << uint32_t(volume.id) << " is now /" << path << ".\n";
  return {};
}

}  // namespace

Result<Settled> settle_path(const Arguments& arguments, DirectLink& root, const std::string& path) {
  const auto names = names_on(path);
  AHEAD_TRY(names);
  // The table comes first, since a deletion or renaming changes that last.
  auto table = read_volume_table(arguments, root);
  AHEAD_TRY(table);
  const auto occupant = volume_named(root, *names);
  AHEAD_TRY(occupant);
  if (!*occupant || !table->find(**occupant)) return Settled::nothing_to_do;
  const VolumeId id = **occupant;
  const bool was_deleted = table->find(id)->is_deleted();
  if (was_deleted) {
    AHEAD_TRY(save_undone_deletions(arguments, root, [&](const VolumeEntry& one) {
      const VolumeEntry* outer = &one;
      while (outer->id != id && outer->is_deleted())
        outer = table->find(volume_of(outer->deleted_from));
      return outer->id == id;
    }));
    AHEAD_TRY(assign(*table, read_volume_table(arguments, root)));
  }
  const VolumeEntry& volume = *table->find(id);
  if (volume.is_deleted()) {
    const auto named = entry_by_name(root, *table, volume);
    AHEAD_TRY(named);
    AHEAD_TRY(remove_name_again(arguments, *table, *named));
    std::cout << "/" << named->path << " no longer leads to volume " << uint32_t(id)
              << ", which is deleted.\n";
    return Settled::name_removed;
  }
  const bool has_other_name =
      !names->empty() && !("/" + volume.path).ends_with("/" + names->back());
  if (has_other_name && volume.is_attached && !volume.is_changing_name && !volume.is_disputed) {
    AHEAD_TRY(give_name(arguments, root, volume, volume.path));
    return Settled::renamed;
  }
  if (!was_deleted) return Settled::nothing_to_do;
  await_copies(arguments, *table);
  std::cout << "/" << volume.path << " is volume " << uint32_t(id)
            << " again: an older disk has undone its deletion.\n";
  return Settled::back_in_table;
}

Result<std::string> name_of_volume(DirectLink& link, Ino folder, VolumeId volume) {
  const auto names = names_in(link, folder);
  if (!names && names.error().code == ESTALE) return std::string();  // the folder has been lost
  AHEAD_TRY(names);
  const auto found = std::ranges::find(*names, root_of(volume), &Name::ino);
  return found == names->end() ? "" : found->name;
}

Status check_no_name_is_changing(const VolumeTable& table, VolumeId but) {
  for (const VolumeEntry& volume : table.volumes) {
    if (volume.is_changing_name && volume.id != but)
      return Error{EBUSY, "/" + volume.path + " is being renamed or deleted: finish that first"};
  }
  return {};
}

Result<std::vector<std::string>> names_of_new_path(const std::string& path) {
  auto names = names_on(path);
  if (!names || !joined(*names).ends_with(kAbandoned)) return names;
  return Error{EINVAL, "the name " + names->back() + " is kept for volumes that were given up"};
}

Status rename_volume(const Arguments& arguments) {
  const auto names = names_of_new_path(arguments.text("TO"));
  AHEAD_TRY(names);
  const std::string path = joined(*names);
  const auto turn = await_turn(arguments);
  AHEAD_TRY(turn);
  const auto root = reach_as_administrator(arguments);
  AHEAD_TRY(root);
  AHEAD_TRY(save_undone_deletions(arguments, **root, deleted_at_or_below(arguments.text("PATH"))));
  const auto volume = volume_at(arguments, **root, arguments.text("PATH"));
  AHEAD_TRY(volume);
  if (volume->id == VolumeId::root || names->empty())
    return Error{EINVAL, "the share's root has no name to change"};
  const std::string& name = names->back();
  if (path != volume->path.substr(0, volume->path.rfind('/') + 1) + name)
    return Error{EXDEV,
                 "/" + path + " is not beside /" + volume->path + ": a volume stays in its folder"};
  if (name == kSnapshotsFolder) return Error{EINVAL, "that name is for snapshots"};
  return give_name(arguments, **root, *volume, path);
}

Status delete_volume(const Arguments& arguments) {
  const auto names = names_on(arguments.text("PATH"));
  AHEAD_TRY(names);
  const auto turn = await_turn(arguments);
  AHEAD_TRY(turn);
  const auto root = reach_as_administrator(arguments);
  AHEAD_TRY(root);
  const auto settled = settle_path(arguments, **root, joined(*names));
  AHEAD_TRY(settled);
  const auto table = read_volume_table(arguments, **root);
  AHEAD_TRY(table);
  // This comes first, since a new volume may have that path by now.
  const auto begun = std::ranges::find_if(table->volumes, [&](const VolumeEntry& one) {
    return one.is_half_deleted() && one.path == concat(joined(*names), kAbandoned);
  });
  // The table's volume of that path is not the one that the operator has seen there.
  if (*settled == Settled::renamed)
    return Error{ECANCELED, "nothing was deleted, since that volume has another name now"};
  if (*settled == Settled::name_removed && begun == table->volumes.end()) return {};
  const auto volume = begun != table->volumes.end() ? *begun : volume_at(*table, joined(*names));
  AHEAD_TRY(volume);
  if (!volume->is_deleted()) AHEAD_TRY(take_out_of_share(arguments, **root, *table, *volume));
  AHEAD_TRY(unfinished(clear_away(arguments, volume->id)));
  std::cout << "Volume " << uint32_t(volume->id) << ", which was /" << joined(*names)
            << ", is deleted.\n";
  return {};
}

}  // namespace ahead::tools

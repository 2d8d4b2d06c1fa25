#include "tools/backup/restore_plan.h"

#include <iostream>

#include "base/config/config.h"
#include "base/log.h"
#include "tools/backup/restore.h"
#include "tools/control/roster.h"
#include "tools/control/volume_root.h"

namespace ahead::tools {
namespace {

std::string folder_of(const std::string& path) { return path.substr(0, path.rfind('/') + 1); }

Status check_answers(const Arguments& arguments) {
  for (const char* option : {"--same", "--other", "--without-group"}) {
    for (const std::string& word : arguments.list(option)) {
      const auto number = Arguments({{option, {word}}}).number(option, 1, UINT32_MAX);
      AHEAD_TRY(number);
      if (names_number(arguments, "--same", *number) && names_number(arguments, "--other", *number))
        return Error{EINVAL, "give --same or --other for volume " + word + ", not both"};
    }
  }
  return {};
}

// Tells whether the share's volume with some number is the one that had it in the backup. A share
// gives no number twice, but another share has the same numbers, and a restored one may.
class Identities {
 public:
  Identities(const Arguments& arguments, const BackupChain& backup, client::DirectLink& root,
             const VolumeTable& table)
      : arguments_(arguments), backup_(backup), root_(root), table_(table) {}

  // Nothing if only the operator can tell.
  Result<std::optional<bool>> is_the_backups(const VolumeEntry& entry) {
    const auto number = static_cast<uint32_t>(entry.id);
    if (names_number(arguments_, "--same", number)) return std::optional(true);
    if (names_number(arguments_, "--other", number)) return std::optional(false);
    const auto is_noted = has_restore_met(root_, backup_, entry.id);
    AHEAD_TRY(is_noted);
    if (*is_noted) return std::optional(true);
    if (entry.is_disputed) return std::optional<bool>();  // two histories have used its number
    const auto head = backup_.newest().first_piece();
    AHEAD_TRY(head);
    const ClusterId present = root_.welcome().cluster;
    const auto has_backups_id = [&](const VolumeEntry& one) {
      return one.is_attached && share_of(one) == head->cluster;
    };
    // The table is that of the backup's share if any volume in it has that share's id.
    if (present == head->cluster || has_backups_id(entry)) return std::optional(true);
    if (share_of(entry) == present) {
      // It was made here, unless a restore or `volume create` has given a survivor this share's id.
      const auto marker = marker_of_unfinished_restore(root_, Ino::root);
      AHEAD_TRY(marker);
      if (!marker->empty() || arguments_.has("--volume")) return std::optional(false);
    }
    return std::ranges::any_of(table_.volumes, has_backups_id) ? std::optional(true) : std::nullopt;
  }

 private:
  // Nothing if it is lost, or its group does not answer.
  std::optional<ClusterId> share_of(const VolumeEntry& entry) {
    if (silent_.contains(entry.group)) return std::nullopt;
    const auto link = reach_within_seconds(arguments_, entry.id);
    if (!link) silent_.insert(entry.group);
    if (!link || !(*link)->welcome().root.is_folder() || awaits_restore((*link)->welcome().root))
      return std::nullopt;
    return (*link)->welcome().cluster;
  }

  const Arguments& arguments_;
  const BackupChain& backup_;
  client::DirectLink& root_;
  const VolumeTable& table_;
  std::set<GroupId> silent_;
};

// `wanted` is the path after --volume, if any.
Status follow_renamings(const Arguments& arguments, BackupChain& backup,
                        const std::optional<std::string>& wanted) {
  const auto root = reach_as_administrator(arguments);
  AHEAD_TRY(root);
  const auto table = read_volume_table(arguments, **root);
  AHEAD_TRY(table);
  Identities identities(arguments, backup, **root, *table);
  std::map<std::string, std::string> folders;  // the new path of each old one, with a slash behind
  std::vector<std::string> paths;
  for (const BackupVolume& volume : backup.volumes()) {
    std::string path = volume.path;
    // A renaming leaves a volume in its folder, but one that lies above it may have been renamed.
    for (const auto& [old, now] : folders) {
      if (volume.path.starts_with(old)) path = now + volume.path.substr(old.size());
    }
    const VolumeEntry* const entry = table->find(volume_of(volume.root));
    const auto number = static_cast<uint32_t>(volume_of(volume.root));
    if (entry && entry->is_attached && entry->path != path &&
        folder_of(entry->path) == folder_of(path)) {
      const auto is_same = identities.is_the_backups(*entry);
      AHEAD_TRY(is_same);
      if (!is_same->has_value() && (!wanted || wanted == path || wanted == entry->path)) {
        return Error{EINVAL,
                     concat("volume ", number, " is /", volume.path, " in the backup, and /",
                            entry->path, " here. If it has been renamed, give --same ", number,
                            ". If it is another volume, give --other ", number)};
      }
      if (is_same->value_or(false)) {
        std::cerr << "/" << volume.path << " has been renamed to /" << entry->path << ".\n";
        path = entry->path;
      }
    }
    // It must not fill a volume that is another of the backup's, and has taken its path since.
    if (const auto holder = volume_at(*table, path);
        holder && holder->id != volume_of(volume.root) &&
        std::ranges::count(backup.volumes(), root_of(holder->id), &BackupVolume::root) > 0) {
      const auto is_taken = identities.is_the_backups(*holder);
      AHEAD_TRY(is_taken);
      if (is_taken->value_or(false)) {
        path += concat(".old-", number);
        std::cerr << "Another volume has taken the place of /" << volume.path
                  << ", which is restored as /" << path << ".\n";
      }
    }
    if (!path.empty()) folders[volume.path + "/"] = path + "/";
    paths.push_back(path);
  }
  backup.set_paths(paths);
  return {};
}

// The old path of a renamed volume that is in use asks for a copy of it there, unless another of
// the backup's volumes may have been given that path.
Result<bool> asks_for_copy(const Arguments& arguments, const BackupChain& backup,
                           const BackupVolume& volume) {
  const auto root = reach_as_administrator(arguments);
  AHEAD_TRY(root);
  const auto table = read_volume_table(arguments, **root);
  AHEAD_TRY(table);
  const VolumeEntry* const entry = table->find(volume_of(volume.root));
  if (!entry || !entry->is_attached || entry->path == volume.path) return false;
  if (names_number(arguments, "--same", static_cast<uint32_t>(entry->id))) return false;
  if (const auto holder = volume_at(*table, volume.path);
      holder && std::ranges::count(backup.volumes(), root_of(holder->id), &BackupVolume::root) > 0)
    return false;
  const auto link = reach_within_seconds(arguments, entry->id);
  if (!link) return true;
  const Inode& top = (*link)->welcome().root;
  if (!top.is_folder() || awaits_restore(top)) return false;
  const auto is_half_restored = has_unfinished_restore(**link, top.ino);
  AHEAD_TRY(is_half_restored);
  return !*is_half_restored;
}

// In that order they leave the fewest numbers vacant. But none comes before one that it lies in.
void sort_by_number(std::vector<BackupVolume>& volumes) {
  std::map<std::string, Ino> rank;
  for (const BackupVolume& volume : volumes) {
    for (const BackupVolume& outer : volumes) {
      if ((volume.path + "/").starts_with(outer.path + "/"))
        rank[volume.path] = std::max(rank[volume.path], outer.root);
    }
  }
  std::ranges::stable_sort(volumes, {}, [&](const BackupVolume& one) { return rank[one.path]; });
}

GroupEntry group_in_folder(const Arguments& arguments, GroupId id,
                           const std::set<ServerId>& servers) {
  GroupEntry group{.id = id};
  for (const ServerId server : servers) {
    const auto address = listed_address(arguments, concat(server));
    if (!address) continue;  // it has been removed
    group.servers.push_back(*address);
    auto file = ConfigFile::open(
        concat(serving_folder(arguments.text("DIR")), "/server-", server, "/server.toml"));
    if (file) file->read("group_identity", group.identity);
  }
  return group;
}

}  // namespace

bool names_number(const Arguments& arguments, const std::string& option, uint32_t number) {
  return std::ranges::any_of(arguments.list(option), [&](const std::string& word) {
    return std::strtoull(word.c_str(), nullptr, 10) == number;
  });
}

Result<std::vector<BackupVolume>> plan_restore(const Arguments& arguments, BackupChain& backup) {
  AHEAD_TRY(check_answers(arguments));
  if (!arguments.has("--volume")) {
    AHEAD_TRY(follow_renamings(arguments, backup, std::nullopt));
    std::vector<BackupVolume> volumes = backup.volumes();
    sort_by_number(volumes);
    return volumes;
  }
  const auto names = names_on(arguments.text("--volume"));
  AHEAD_TRY(names);
  const std::string path = joined(*names);
  const std::vector<BackupVolume>& all = backup.volumes();
  auto chosen = std::ranges::find(all, path, &BackupVolume::path);
  const auto is_copy = chosen == all.end() ? false : asks_for_copy(arguments, backup, *chosen);
  AHEAD_TRY(is_copy);
  if (!*is_copy) AHEAD_TRY(follow_renamings(arguments, backup, path));
  // The path that it has now comes first, as when two volumes have swapped names.
  if (const auto now = std::ranges::find(all, path, &BackupVolume::path); now != all.end())
    chosen = now;
  if (chosen == all.end()) return Error{ENOENT, "the backup holds no volume /" + path};
  return std::vector{*chosen};
}

Status enter_emptied_groups(const Arguments& arguments, std::span<const BackupVolume> volumes) {
  const auto groups = Survey::groups_in(arguments.text("DIR"));
  AHEAD_TRY(groups);
  if (groups->size() <= 1) return {};
  const auto root = reach_as_administrator(arguments);
  AHEAD_TRY(root);
  const auto table = read_volume_table(arguments, **root);
  AHEAD_TRY(table);
  const auto is_forgotten = [&](const BackupVolume& volume) {
    return volume.group > table->last_group && groups->contains(volume.group);
  };
  if (std::ranges::none_of(volumes, is_forgotten)) return {};
  // Any that has kept its disks has given the table back by the end of this.
  AHEAD_TRY(await_forgotten_groups(arguments, **root));
  const auto roster = Roster::take(arguments, **root);
  AHEAD_TRY(roster);
  AHEAD_TRY(change_volume_table(arguments, **root, [&](VolumeTable& now) {
    for (const auto& [id, servers] : *groups) {
      const GroupEntry group = group_in_folder(arguments, id, servers);
      if (id <= now.last_group || group.servers.empty()) continue;
      now.groups.push_back(group);
      now.last_group = id;
    }
    roster->write_into(now);
    return Status();
  }));
  return {};
}

}  // namespace ahead::tools

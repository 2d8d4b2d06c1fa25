#include "tools/control/undone_deletions.h"

#include <iostream>

#include "base/log.h"
#include "fs/sealed_volume.h"
#include "tools/control/look_up.h"
#include "tools/control/volume_emptying.h"
#include "tools/control/volume_names.h"

namespace ahead::tools {
namespace {

using client::DirectLink;

Status note_if_undone(const Arguments& arguments, DirectLink& root, VolumeTable& table,
                      VolumeId id) {
  VolumeEntry& entry = table.volumes.at(static_cast<size_t>(id));
  if (!entry.is_deleted() || !table.find_group(entry.group)) return {};
  const VolumeId outer = volume_of(entry.deleted_from);
  AHEAD_TRY(note_if_undone(arguments, root, table, outer));
  if (!table.find(outer)->is_attached) return {};
  auto named = entry_by_name(root, table, entry);
  if (!named && named.error().code == ENOENT) return {};
  AHEAD_TRY(named);
  const auto own = reach_as_administrator(arguments, id);
  AHEAD_TRY(own);
  if (is_sealed((*own)->welcome().root)) return {};
  if (std::ranges::count(table.volumes, named->path, &VolumeEntry::path) > 0) {
    Status is_empty = check_volume_is_empty(arguments, entry);
    if (is_empty || is_empty.error().code != ENOTEMPTY) return is_empty;
    named->path += concat(".found-", static_cast<uint32_t>(id));
  }
  entry = *named;
  return {};
}

Status pin_folders_above(const Arguments& arguments, const VolumeEntry& volume, VolumeId last) {
  Ino below = root_of(volume.id);
  for (const Ino folder : volume.above) {
    if (!is_volume_root(std::exchange(below, folder))) continue;
    const auto link = reach_as_administrator(arguments, volume_of(folder));
    AHEAD_TRY(link);
    AHEAD_TRY((*link)->ask(ManageVolumes{PinFolders{folder, last}}));
  }
  return {};
}

}  // namespace

WhichVolumes deleted_at_or_below(const std::string& path) {
  return [names = names_on(path)](const VolumeEntry& one) {
    return names && one.path.starts_with(joined(*names) + "/");
  };
}

Result<VolumeEntry> entry_by_name(DirectLink& root, const VolumeTable& table, VolumeEntry deleted) {
  std::vector<std::string> names;
  deleted.above.clear();
  for (Ino below = root_of(deleted.id), folder = deleted.deleted_from;;) {
    auto listing = names_in(root, folder);
    if (!listing && listing.error().code == ESTALE) listing = std::vector<Name>();  // it has gone
    AHEAD_TRY(listing);
    const auto name = std::ranges::find(*listing, below, &Name::ino);
    if (name == listing->end())
      return Error{ENOENT, concat("volume ", uint32_t(deleted.id), " has no name")};
    names.insert(names.begin(), name->name);
    deleted.above.push_back(folder);
    if (is_volume_root(folder)) break;
    const auto reply = root.ask(FetchXattrs{folder});  // which has the inode too
    AHEAD_TRY(reply);
    below = std::exchange(folder, reply->facts.inodes.at(0).parent);
  }
  const VolumeEntry& outer = *table.find(volume_of(deleted.deleted_from));
  names.insert(names.begin(), outer.path);
  deleted.path = joined(names);
  std::ranges::copy(outer.above, std::back_inserter(deleted.above));
  deleted.is_attached = true;
  deleted.deleted_from = Ino::none;
  return deleted;
}

Status note_undone_deletions(const Arguments& arguments, DirectLink& root, VolumeTable& table,
                             const WhichVolumes& which) {
  for (const VolumeEntry& entry : table.volumes) {
    if (!entry.is_deleted() || !which(entry)) continue;
    if (const Status noted = note_if_undone(arguments, root, table, entry.id); !noted)
      return Error{noted.error().code, concat("cannot tell whether volume ", uint32_t(entry.id),
                                              " is still deleted: ", noted.error().message)};
  }
  return {};
}

Status save_undone_deletions(const Arguments& arguments, DirectLink& root,
                             const WhichVolumes& which) {
  AHEAD_TRY(change_volume_table(arguments, root, [&](VolumeTable& table) -> Status {
    const VolumeTable before = table;
    AHEAD_TRY(note_undone_deletions(arguments, root, table, which));
    for (const VolumeEntry& volume : table.volumes) {
      if (volume != *before.find(volume.id))
        AHEAD_TRY(pin_folders_above(arguments, volume, table.volumes.back().id));
    }
    return {};
  }));
  return {};
}

// The list is wanted most in an outage, and so must not wait for anybody.
Status list_undone_deletions(const Arguments& arguments, VolumeSurvey& survey) {
  if (std::ranges::none_of(survey.table.volumes, &VolumeEntry::is_deleted) ||
      !survey.check_served())
    return {};
  const Arguments hasty({{"DIR", {arguments.text("DIR")}}, {"--patience", {"5s"}}});
  const auto link = reach_as_administrator(hasty);
  AHEAD_TRY(link);
  AHEAD_TRY(note_undone_deletions(hasty, **link, survey.table, &VolumeEntry::is_deleted));
  for (VolumeSurvey::Row& row : survey.rows) {
    const VolumeEntry& entry = *survey.table.find(row.entry.id);
    if (std::exchange(row.entry, entry) == entry) continue;
    row.state = "served";
    std::cerr << "An older disk has undone the deletion of /" << entry.path
              << ": run `ahead volume create` to keep it, or else `ahead volume delete`.\n";
  }
  return {};
}

Result<std::optional<VolumeId>> volume_named(DirectLink& root, std::span<const std::string> names) {
  if (names.empty()) return std::optional(VolumeId::root);
  const auto folder = look_up_folder(root, names.first(names.size() - 1));
  const auto listing = folder ? names_in(root, folder->ino) : folder.error();
  if (!listing && (listing.error().code == ENOTDIR || listing.error().code == ESTALE))
    return std::optional<VolumeId>();
  AHEAD_TRY(listing);
  const auto found = std::ranges::find(*listing, names.back(), &Name::name);
  if (found == listing->end() || !is_volume_root(found->ino)) return std::optional<VolumeId>();
  return std::optional(volume_of(found->ino));
}

}  // namespace ahead::tools

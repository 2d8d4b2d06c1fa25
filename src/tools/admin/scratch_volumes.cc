#include "tools/admin/scratch_volumes.h"

#include <iostream>

#include "base/log.h"
#include "tools/control/volume_settings.h"
#include "wire/protocol/scratch.h"

namespace ahead::tools {

Status exclude_from_standby(const Arguments& arguments) {
  const auto link = reach_for_sites(arguments);
  AHEAD_TRY(link);
  const auto volume = volume_at(arguments, **link, arguments.text("PATH"));
  AHEAD_TRY(volume);
  if (volume->id == VolumeId::root) return Error{EINVAL, "the standby needs the root volume"};
  const auto own = reach_as_administrator(arguments, volume->id);
  AHEAD_TRY(own);
  const Inode& root = (*own)->welcome().root;
  if (!root.is_folder()) return Error{ENOENT, concat("/", volume->path, " is ", kVolumeIsLost)};
  const auto listed = (*own)->ask(ListSnapshots{root.ino});
  AHEAD_TRY(listed);
  if (!listed->snapshots ||
      std::ranges::any_of(listed->snapshots->snapshots, &VolumeSnapshot::is_locked))
    return Error{EPERM,
                 "/" + volume->path + " has a locked snapshot, which a promotion would lose"};
  const auto settings = read_settings(**own, volume->id);
  AHEAD_TRY(settings);
  AHEAD_TRY(change_volume_table(arguments, **link, [&](VolumeTable& table) -> Status {
    std::vector<ScratchVolume>& scratch = sites_of(table).scratch;
    std::erase_if(scratch, [&](const ScratchVolume& one) { return one.id == volume->id; });
    scratch.push_back(
        {volume->id, root.mode_without_list() & 07777, root.uid, root.gid, encode(*settings)});
    if (is_left_out(table, volume->id)) return {};
    return Error{EBUSY, "/" + volume->path + " has a volume below it, or is being renamed"};
  }));
  std::cout << "The standby leaves /" << volume->path << " out. A promotion makes it again, empty, "
            << "with the owner, mode, quotas and schedules that it has now.\n";
  return {};
}

Status include_in_standby(const Arguments& arguments) {
  const auto link = reach_for_sites(arguments);
  AHEAD_TRY(link);
  const auto volume = volume_at(arguments, **link, arguments.text("PATH"));
  AHEAD_TRY(volume);
  AHEAD_TRY(change_volume_table(arguments, **link, [&](VolumeTable& table) {
    if (table.sites)
      std::erase_if(table.sites->scratch, [&](const auto& one) { return one.id == volume->id; });
    return Status();
  }));
  std::cout << "The standby copies /" << volume->path
            << ", and stays at its last state until it has that.\n";
  return {};
}

Status check_is_not_scratch(const Arguments& arguments, VolumeId volume) {
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto table = read_volume_table(arguments, **link);
  AHEAD_TRY(table);
  if (!table->sites || std::ranges::count(table->sites->scratch, volume, &ScratchVolume::id) == 0)
    return {};
  return Error{EPERM,
               "a promotion would empty that scratch volume: run `ahead standby include` first"};
}

Status make_scratch_volumes_again(const Arguments& arguments) {
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto table = read_volume_table(arguments, **link);
  AHEAD_TRY(table);
  if (table->site() == 0) return {};
  for (const ScratchVolume& scratch : table->sites->scratch) {
    const VolumeEntry* const volume = table->find(scratch.id);
    if (std::ranges::count(table->sites->promotion->emptied, scratch.id) == 0 || !volume ||
        volume->is_deleted())
      continue;
    const Arguments creation({{"DIR", {arguments.text("DIR")}},
                              {"PATH", {volume->path}},
                              {"--patience", arguments.list("--patience")},
                              {"--group", {}},
                              {"--empty", {"true"}},
                              {"--owner", {concat(scratch.uid, ":", scratch.gid)}},
                              {"--mode", {concat(std::oct, scratch.mode)}}});
    const Status made = create_volume(creation, ParentTime::kept, {});
    if (!made && made.error().code != EEXIST) return made;
    const auto settings = decode<VolumeSettings>(scratch.settings);
    const auto own = reach_as_administrator(arguments, scratch.id);
    AHEAD_TRY(own);
    if (settings) AHEAD_TRY(restore_settings(**own, *settings, volume->path));
  }
  return {};
}

}  // namespace ahead::tools

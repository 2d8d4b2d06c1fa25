#include "tools/control/volume_moves.h"

#include <iostream>
#include <thread>

#include "base/log.h"
#include "tools/control/undone_deletions.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;
using client::DirectLink;

// The servers would not move it either, but would wait until it is back.
Status check_not_lost(const Arguments& arguments, const VolumeEntry& volume) {
  const auto survey = VolumeSurvey::take(arguments, false);
  if (!survey || !survey->table.find(volume.id) ||
      !survey->rows[static_cast<size_t>(volume.id)].is_lost)
    return {};
  return Error{ENOENT, "/" + volume.path + " is " + kVolumeIsLost};
}

// The servers do the moving. Naming the group that it is on gives up a move that is under way.
Status order_move(VolumeEntry& volume, GroupId group) {
  if ((volume.moving_to ?: volume.group) == group) return {};
  if (volume.id == VolumeId::root) {
    return Error{EINVAL,
                 "the root volume stays on group 1: replace that group's servers instead, "
                 "with `ahead cluster add` and `remove`"};
  }
  volume.moving_to = group == volume.group ? 0 : group;
  if (volume.moving_to != 0) volume.next_generation++;
  volume.freeze++;
  return {};
}

Status await_move(const Arguments& arguments, DirectLink& root, VolumeId id, GroupId group) {
  std::string said;
  for (auto next_word = Clock::now() + 2s;; std::this_thread::sleep_for(50ms)) {
    const auto table = read_volume_table(arguments, root);
    AHEAD_TRY(table);
    const VolumeEntry& volume = *table->find(id);
    if ((volume.moving_to ?: volume.group) != group) {
      return Error{ECANCELED, "somebody else has changed where /" + volume.path + " is to be"};
    }
    if (volume.moving_to == 0) {
      AHEAD_TRY(reach_as_administrator(arguments, id));
      std::cout << "/" << volume.path << " is served from group " << group << ".\n";
      return {};
    }
    if (Clock::now() < next_word) continue;
    const auto survey = VolumeSurvey::take(arguments, false);
    next_word = Clock::now() + 2s;
    if (!survey || !survey->table.find(id)) continue;
    const std::string& state = survey->rows[static_cast<size_t>(id)].state;
    if (std::exchange(said, state) != state)
      std::cerr << "/" << volume.path << ": " << state << '\n';
  }
}

}  // namespace

Result<GroupId> group_in(const VolumeTable& table, const Arguments& arguments,
                         const std::string& name) {
  const auto number = arguments.number(name, kFirstGroup, UINT32_MAX);
  AHEAD_TRY(number);
  if (table.find_group(*number)) return static_cast<GroupId>(*number);
  return Error{ENOENT, concat("there is no group ", *number, ": see `ahead group list`")};
}

GroupId emptiest_group(const VolumeTable& table, GroupId shunned) {
  std::pair<size_t, GroupId> best{SIZE_MAX, 0};
  for (const GroupEntry& group : table.groups) {
    const size_t count = std::ranges::count_if(table.volumes, [&](const VolumeEntry& volume) {
      return (volume.moving_to ?: volume.group) == group.id && !volume.is_deleted();
    });
    if (group.id != shunned) best = std::min(best, {count, group.id});
  }
  return best.second;
}

Status move_volume(const Arguments& arguments) {
  if (!arguments.has("--group")) return Error{EINVAL, "say where to, with --group"};
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto before = read_volume_table(arguments, **link);
  AHEAD_TRY(before);
  if (const std::string path = arguments.text("PATH"); !volume_at(*before, path))
    AHEAD_TRY(save_undone_deletions(arguments, **link, deleted_at_or_below(path)));
  VolumeId id{};
  GroupId target = 0;
  bool is_there = false;
  const auto order = [&](VolumeTable& table) -> Status {
    if (!volume_at(table, arguments.text("PATH"))) AHEAD_TRY(note_named_volumes(**link, table));
    const auto volume = volume_at(table, arguments.text("PATH"));
    AHEAD_TRY(volume);
    const auto group = group_in(table, arguments, "--group");
    AHEAD_TRY(group);
    id = volume->id;
    target = *group;
    is_there = target == volume->group && volume->moving_to == 0;
    if (target != volume->group) AHEAD_TRY(check_not_lost(arguments, *volume));
    return order_move(table.volumes[static_cast<size_t>(id)], target);
  };
  AHEAD_TRY(change_volume_table(arguments, **link, order));
  if (is_there) {
    // A server that has started on an old disk has the volume's old place in its table until it has
    // heard from the other groups. It opens no volume before that.
    AHEAD_TRY(reach_as_administrator(arguments, id));
    AHEAD_TRY(change_volume_table(arguments, **link, order));
  }
  return await_move(arguments, **link, id, target);
}

// One at a time, so that each move has the disks to itself and only one volume is ever paused.
Status drain_group(const Arguments& arguments) {
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto drained = arguments.number("GROUP", kFirstGroup, UINT32_MAX);
  AHEAD_TRY(drained);
  AHEAD_TRY(save_undone_deletions(arguments, **link,
                                  [&](const VolumeEntry& one) { return one.group == *drained; }));
  for (;;) {
    std::optional<VolumeEntry> leaving;
    AHEAD_TRY(change_volume_table(arguments, **link, [&](VolumeTable& table) -> Status {
      const auto group = group_in(table, arguments, "GROUP");
      AHEAD_TRY(group);
      const VolumeTable saved = table;
      AHEAD_TRY(note_named_volumes(**link, table));
      const auto volume = std::ranges::find_if(table.volumes, [&](const VolumeEntry& one) {
        return one.id != VolumeId::root && one.is_attached &&
               (one.group == *group || one.moving_to == *group);
      });
      leaving.reset();
      if (volume == table.volumes.end()) return check_group_agrees(arguments, saved, *group);
      const GroupId target = volume->group != *group ? volume->group : volume->moving_to ?: emptiest_group(table, *group);
      if (target == 0) return Error{EINVAL, "there is no other group: see `ahead group add`"};
      if (target != volume->group) AHEAD_TRY(check_not_lost(arguments, *volume));
      AHEAD_TRY(order_move(*volume, target));
      leaving = *volume;
      return {};
    }));
    if (!leaving) break;
    AHEAD_TRY(await_move(arguments, **link, leaving->id, leaving->moving_to ?: leaving->group));
  }
  const std::string group = arguments.text("GROUP");
  std::cout << "Group " << group
            << (group == "1" ? " holds only the root volume.\n" : " holds no volume.\n");
  return {};
}

}  // namespace ahead::tools

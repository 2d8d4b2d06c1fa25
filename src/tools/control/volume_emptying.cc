#include "tools/control/volume_emptying.h"

#include <dirent.h>

#include "fs/sealed_volume.h"
#include "tools/control/snapshots.h"
#include "tools/transfer/fetched_tree.h"
#include "tools/transfer/progress.h"

namespace ahead::tools {
namespace {

using client::DirectLink;

Status give_root(DirectLink& link, uint32_t uid, uint32_t mode, Time atime) {
  link.add({.verb = Verb::set_attributes,
            .flags = kSetsSeal,
            .time = wall_time().count(),
            .ino = link.welcome().root.ino,
            .mode = mode,
            .uid = uid,
            .atime = atime});
  return link.save();
}

struct NamedFile : Name {
  Inode inode;
};

Result<std::vector<NamedFile>> users_names_in(DirectLink& link, Ino folder) {
  FetchedTree listing(folder);
  AHEAD_TRY(link.ask(FetchListing{folder}, [&](Reply reply, bool) {
    listing.take(std::move(reply));
    return Status();
  }));
  std::vector<NamedFile> files;
  for (const Name& name : *listing.names_in(folder)) {
    const Inode* const inode = listing.inode(name.ino);
    if (!is_snapshots_folder(name.ino)) files.push_back({name, inode ? *inode : Inode{}});
  }
  return files;
}

Status remove_snapshots(DirectLink& link, Ino root) {
  auto report = list_snapshots(link);
  AHEAD_TRY(report);
  for (const SnapshotSchedule& schedule : report->schedules)
    AHEAD_TRY(link.ask(ScheduleSnapshots{root, {schedule.name}}));
  AHEAD_TRY(assign(*report, list_snapshots(link)));
  for (const VolumeSnapshot& snapshot : report->snapshots)
    AHEAD_TRY(link.ask(DeleteSnapshot{root, snapshot.id}));
  return {};
}

// Depth first, so that only the listings on one path are in memory.
Status remove_files(DirectLink& link, Ino root, Progress& progress) {
  struct Level {
    Ino folder{};
    std::vector<NamedFile> left;
  };
  std::vector<Level> path = {{root}};
  AHEAD_TRY(assign(path.back().left, users_names_in(link, root)));
  for (;;) {
    if (path.back().left.empty()) {
      path.pop_back();
      if (path.empty()) return link.save();
    } else if (const Name& next = path.back().left.back();
               next.type == DT_DIR && !is_volume_root(next.ino)) {
      Level below{next.ino};
      AHEAD_TRY(assign(below.left, users_names_in(link, below.folder)));
      path.push_back(std::move(below));
      continue;
    }
    auto& [folder, left] = path.back();
    AHEAD_TRY(link.make({.verb = Verb::remove,
                         .flags = left.back().type == DT_DIR ? Mutation::kFolder : 0U,
                         .time = wall_time().count(),
                         .folder = folder,
                         .name = left.back().name},
                        left.back().inode));
    left.pop_back();
    progress.advance({1});
  }
}

}  // namespace

Status check_volume_is_unlocked(const Arguments& arguments, const VolumeEntry& volume) {
  const auto link = reach_as_administrator(arguments, volume.id);
  AHEAD_TRY(link);
  const auto report = list_snapshots(**link);
  AHEAD_TRY(report);
  for (const VolumeSnapshot& snapshot : report->snapshots) AHEAD_TRY(check_is_unlocked(snapshot));
  return {};
}

Status check_volume_is_empty(const Arguments& arguments, const VolumeEntry& volume) {
  const auto refusal = [&](const char* why) {
    return Error{ENOTEMPTY, "/" + volume.path + why + ": to give them up for good, add --destroy"};
  };
  const auto link = reach_as_administrator(arguments, volume.id);
  AHEAD_TRY(link);
  if (!(*link)->welcome().root.is_folder()) return refusal(" is lost, and may have had files");
  const auto names = users_names_in(**link, root_of(volume.id));
  AHEAD_TRY(names);
  if (!names->empty()) return refusal(" has files");
  const auto report = list_snapshots(**link);
  AHEAD_TRY(report);
  return report->snapshots.empty() ? Status() : refusal(" has snapshots");
}

Status close_empty_volume(const Arguments& arguments, const VolumeEntry& volume) {
  const auto link = reach_as_administrator(arguments, volume.id);
  AHEAD_TRY(link);
  const Inode before = (*link)->welcome().root;
  AHEAD_TRY(give_root(**link, 0, kSealedMode, kSealedAtime));
  Status is_empty = check_volume_is_empty(arguments, volume);
  if (!is_empty) AHEAD_TRY(give_root(**link, before.uid, before.mode, before.atime));
  return is_empty;
}

Status loosen_seal(const Arguments& arguments, const VolumeEntry& volume) {
  const auto link = reach_as_administrator(arguments, volume.id);
  AHEAD_TRY(link);
  if (!is_sealed((*link)->welcome().root)) return {};
  return give_root(**link, 0, kSealedMode, wall_time().count());
}

Status empty_volume(const Arguments& arguments, const VolumeEntry& volume) {
  AHEAD_CHECK(volume.is_deleted());
  const auto link = reach_as_administrator(arguments, volume.id);
  AHEAD_TRY(link);
  if (!(*link)->welcome().root.is_folder()) return {};  // it is lost
  AHEAD_TRY(give_root(**link, 0, kSealedMode, kSealedAtime));
  AHEAD_TRY(remove_snapshots(**link, root_of(volume.id)));
  Progress progress;
  progress.begin("deleting", {});
  Status removed = remove_files(**link, root_of(volume.id), progress);
  progress.end();
  return removed;
}

}  // namespace ahead::tools

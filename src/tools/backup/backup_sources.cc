#include "tools/backup/backup_sources.h"

#include <iostream>

#include "base/log.h"
#include "tools/backup/restore.h"
#include "tools/backup/volume_tasks.h"
#include "tools/control/cuts.h"
#include "tools/control/snapshots.h"
#include "tools/control/volumes.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;

// If the backup is killed, its snapshot must not hold on to the room for ever.
constexpr Time kLifetime = 7 * 86'400 * kSecond;

std::string new_snapshot_name() { return concat("backup.", wall_time().count()); }

bool takes_own_snapshots(const Arguments& arguments) {
  return is_cluster_folder(arguments) && !arguments.has("--snapshot");
}

// The newest, if a schedule keeps that up to date. One that was taken by hand, or by a weekly or
// stuck schedule, would have the nightly backup save the same old state again and again.
Result<VolumeSnapshot> recent_snapshot(const SnapshotReport& report) {
  constexpr Time kLongestPeriod = 86'400 * kSecond, kSlack = 60 * kSecond;
  if (!report.snapshots.empty() && !report.schedules.empty()) {
    const Time period = std::ranges::min(report.schedules, {}, &SnapshotSchedule::every).every;
    const Time age = wall_time().count() - report.snapshots.back().taken;
    if (std::abs(age) <= std::min(period, kLongestPeriod) + kSlack) return report.snapshots.back();
  }
  return Error{ENOENT,
               "no schedule has taken one lately, and these credentials cannot: see `ahead "
               "snapshot schedule`"};
}

// Beside a volume with a daily schedule, one that also has an hourly one is read from its daily
// snapshot. This gives the token of the oldest among the recent ones, if every volume has that.
uint64_t token_in_common(const std::list<BackupSource>& sources) {
  std::optional<VolumeSnapshot> oldest;
  for (const BackupSource& source : sources) {
    const auto recent = recent_snapshot(source.report());
    if (!recent) return 0;
    if (!oldest || recent->taken < oldest->taken) oldest = *recent;
  }
  const auto has_it = [&](const BackupSource& source) {
    return std::ranges::count(source.report().snapshots, oldest->token, &VolumeSnapshot::token) > 0;
  };
  return oldest && std::ranges::all_of(sources, has_it) ? oldest->token : 0;
}

void leave_out(const VolumeEntry& volume, const std::string& why, BackupSources& sources) {
  std::cerr << "/" << volume.path << " is left out: " << why << std::endl;
  sources.lacking.push_back(volume);
}

// Tries the volumes of a group that seems to be down, briefly and several at once. Each of them may
// be up all the same. Notes why those that stay silent are left out.
Status find_silent(const Arguments& arguments, std::span<const VolumeEntry> volumes, GroupId group,
                   Clock::duration patience, std::map<VolumeId, std::string>& silent) {
  const auto parallel = parallel_volumes(arguments);
  AHEAD_TRY(parallel);
  VolumeTasks tasks(*parallel);
  for (const VolumeEntry& volume : volumes) {
    if (volume.group != group) continue;
    AHEAD_TRY(tasks.await_turn());
    const auto reach = [&arguments, patience, id = volume.id](const std::stop_token&) -> Status {
      const auto began = Clock::now();
      const auto link = reach_as_administrator(arguments, id, patience);
      return link || Clock::now() - began < patience ? Status() : link.error();
    };
    tasks.start(volume.path, reach, [&silent, id = volume.id](const Status& answered) {
      if (!answered) silent[id] = answered.error().message;
      return Status();
    });
  }
  return tasks.await_all();
}

// A group that is down takes --patience only once, however many volumes it has.
Status find_those_up(const Arguments& arguments, std::span<const VolumeEntry> volumes,
                     BackupSources& sources) {
  const auto whole_patience = arguments.duration("--patience");
  AHEAD_TRY(whole_patience);
  const auto brief = std::min<Clock::duration>(*whole_patience, 2s);
  std::map<VolumeId, std::string> silent;
  for (size_t i = 0; i < volumes.size(); i++) {
    const VolumeEntry& volume = volumes[i];
    if (silent.contains(volume.id)) {
      leave_out(volume, silent.at(volume.id), sources);
      continue;
    }
    const bool is_suspect =
        std::ranges::count(sources.lacking, volume.group, &VolumeEntry::group) > 0;
    const Clock::duration patience = is_suspect ? brief : *whole_patience;
    const auto began = Clock::now();
    const auto link = reach_as_administrator(arguments, volume.id, patience);
    if (link) {
      AHEAD_TRY(sources.all.emplace_back(arguments, volume).check(**link));
      continue;
    }
    const bool has_given_up = Clock::now() - began >= patience;
    if (!has_given_up || volumes.size() == 1 || volume.id == VolumeId::root) return link.error();
    leave_out(volume, link.error().message, sources);
    if (!is_suspect)
      AHEAD_TRY(find_silent(arguments, volumes.subspan(i + 1), volume.group, brief, silent));
  }
  return {};
}

// A volume that refuses, as for lack of room for a snapshot, stays and tries by itself.
Status take_own_snapshots(const Arguments& arguments, const VolumeTable& table,
                          BackupSources& sources) {
  std::vector<VolumeEntry> volumes;
  for (const BackupSource& source : sources.all) volumes.push_back(source.volume());
  const std::string name = new_snapshot_name();
  const auto cut = take_snapshots_at_cut(arguments, table, volumes, name, kLifetime);
  AHEAD_TRY(cut);
  Status outcome;
  for (const VolumeAtCut& result : *cut) {
    const auto source = std::ranges::find(sources.all, result.volume,
                                          [](const BackupSource& one) { return one.volume().id; });
    if (source == sources.all.end()) continue;
    if (result.error == 0) source->own(name);
    if (!is_passing(result.error)) continue;
    if (result.volume == VolumeId::root) {
      outcome = Error{result.error, "no snapshot of / was taken: " + why_not_in_cut(result.error)};
    } else {
      leave_out(source->volume(), why_not_in_cut(result.error), sources);
      sources.all.erase(source);
    }
  }
  return outcome;
}

}  // namespace

BackupSource::~BackupSource() {
  if (own_name_.empty()) return;
  const auto servers = reach_as_administrator(arguments_, volume_.id);
  const auto own = servers ? await_snapshot(**servers, own_name_) : servers.error();
  if (own) std::ignore = (*servers)->ask(DeleteSnapshot{root_of(volume_.id), own->id});
}

Status BackupSource::check(client::DirectLink& servers) {
  // A backup's own credentials are not shown a root that lies below a closed folder.
  if (is_cluster_folder(arguments_) && !servers.welcome().root.is_folder()) {
    return Error{ENOENT, "/" + volume_.path + " is " + kVolumeIsLost +
                             "; if no backup has it, `ahead volume create --empty` gives it up"};
  }
  const auto root = servers.ask(FetchXattrs{root_of(volume_.id)});
  AHEAD_TRY(root);
  if (awaits_restore(root->facts.inodes.at(0))) {
    return Error{
        EBUSY, "/" + volume_.path +
                   " is half restored: run `ahead restore` again, or to give that up, `chmod` it"};
  }
  const auto progress = sign_of_restore(servers);
  AHEAD_TRY(progress);
  if (!progress->empty())
    return Error{
        EBUSY,
        "the share is half restored: run `ahead restore` again, or to give that up, remove " +
            *progress};
  if (is_cluster_folder(arguments_)) return {};
  return assign(report_, list_snapshots(servers));
}

Result<VolumeSnapshot> BackupSource::find_or_take(client::DirectLink& servers, uint64_t token) {
  if (arguments_.has("--snapshot")) return find_snapshot(servers, arguments_.text("--snapshot"));
  if (!own_name_.empty()) return await_snapshot(servers, own_name_);
  if (is_cluster_folder(arguments_)) {
    auto taken = take_snapshot(servers, new_snapshot_name(), kLifetime);
    if (taken) own_name_ = taken->name;
    return taken;
  }
  const auto common = std::ranges::find(report_.snapshots, token, &VolumeSnapshot::token);
  if (token != 0 && common != report_.snapshots.end()) return *common;
  return recent_snapshot(report_);
}

Status BackupSource::choose(uint64_t token) {
  const auto link = reach_as_administrator(arguments_, volume_.id);
  AHEAD_TRY(link);
  const auto found = find_or_take(**link, token);
  if (!found && (arguments_.has("--snapshot") || !own_name_.empty()))
    return Error{found.error().code, "/" + volume_.path + ": " + found.error().message};
  if (!found) {
    std::cerr << "/" << volume_.path
              << " is read as it is now, without a snapshot: " << found.error().message
              << std::endl;
    return {};
  }
  snapshot_ = *found;
  const auto past_progress = sign_of_restore(**link);
  AHEAD_TRY(past_progress);
  if (!past_progress->empty())
    return Error{EBUSY, concat("the snapshot ", snapshot_.name, " of /", volume_.path,
                               " shows it half restored: take another")};
  if (own_name_.empty()) {
    std::cout << "/" << volume_.path << " is read from the snapshot " << snapshot_.name << ", of "
              << format_moment(moment()) << "." << std::endl;
  }
  return {};
}

Status BackupSource::add_to(BackupContents& contents, const std::stop_token& stop) const {
  const auto servers = reach_as_administrator(arguments_, volume_.id);
  AHEAD_TRY(servers);
  Status added =
      back_up_volume(**servers, in_slot(snapshot_.slot, root_of(volume_.id)), contents, stop);
  if (added && !is_live()) added = check_snapshot_stands(**servers);
  if (added) return {};
  return Error{added.error().code, "/" + volume_.path + ": " + added.error().message};
}

// It is read by its slot, which passes to a later one once it has been deleted.
Status BackupSource::check_snapshot_stands(client::DirectLink& servers) const {
  const auto report = list_snapshots(servers);
  AHEAD_TRY(report);
  if (std::ranges::count(report->snapshots, snapshot_.id, &VolumeSnapshot::id) > 0) return {};
  return Error{ESTALE, "the snapshot " + snapshot_.name + " has been deleted meanwhile"};
}

// The path of the folder in which an unfinished restore keeps its records, or "".
Result<std::string> BackupSource::sign_of_restore(client::DirectLink& servers) const {
  const Ino root = in_slot(snapshot_.slot, root_of(volume_.id));
  const auto is_half_restored = has_unfinished_restore(servers, root);
  AHEAD_TRY(is_half_restored);
  if (*is_half_restored)
    return concat(volume_.path.empty() ? "" : "/", volume_.path, "/.ahead-restore");
  if (volume_.id != VolumeId::root || arguments_.has("--volume")) return std::string();
  const auto marker = marker_of_unfinished_restore(servers, root);
  AHEAD_TRY(marker);
  return marker->empty() ? "" : "/" + *marker;
}

Result<BackupSources> choose_sources(const Arguments& arguments, const VolumeTable& table,
                                     const std::vector<VolumeEntry>& volumes) {
  BackupSources sources;
  AHEAD_TRY(find_those_up(arguments, volumes, sources));
  if (takes_own_snapshots(arguments) && sources.all.size() > 1)
    AHEAD_TRY(take_own_snapshots(arguments, table, sources));
  const uint64_t common = token_in_common(sources.all);
  for (BackupSource& source : sources.all) AHEAD_TRY(source.choose(common));
  const uint64_t first = cut_of(sources.all.front().snapshot());
  const auto is_apart = [&](const BackupSource& one) {
    return first == 0 || cut_of(one.snapshot()) != first;
  };
  if (sources.all.size() > 1 && std::ranges::any_of(sources.all, is_apart)) {
    std::cerr << "The volumes are not all of one moment, so one may be ahead of another. They are "
                 "if each has the same schedule, or the snapshot is from `ahead snapshot create "
                 "--recursive` or the backup's own."
              << std::endl;
  }
  return sources;
}

}  // namespace ahead::tools

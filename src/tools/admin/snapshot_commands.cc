// `ahead snapshot ...`. See docs/use/snapshots.md.
#include <iomanip>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/units.h"
#include "fs/rules.h"
#include "tools/admin/commands.h"
#include "tools/admin/scratch_volumes.h"
#include "tools/control/cluster_folder.h"
#include "tools/control/cuts.h"
#include "tools/control/rollback.h"
#include "tools/control/snapshots.h"
#include "tools/control/volumes.h"

namespace ahead::tools {
namespace {

using std::chrono::nanoseconds;

constexpr FormatVersion kSnapshotLocksVersion = 13;

Status check_snapshot_name(const std::string& name, size_t longest) {
  const auto is_control = [](unsigned char letter) { return letter < ' '; };
  if (check_name(name) == 0 && name.size() <= longest && std::ranges::none_of(name, is_control))
    return {};
  return Error{EINVAL, concat("'", name, "' will not do as a name: it must be fit for a folder, ",
                              "and at most ", longest, " bytes long")};
}

// That at PATH, and all below it.
Result<std::vector<VolumeEntry>> volumes_from(const Arguments& arguments,
                                              client::DirectLink& root) {
  const auto top = volume_at(arguments, root, arguments.text("PATH"));
  AHEAD_TRY(top);
  auto volumes = all_volumes(arguments, root);
  AHEAD_TRY(volumes);
  std::erase_if(*volumes, [&](const VolumeEntry& one) {
    return one.id != top->id && std::ranges::count(one.above, root_of(top->id)) == 0;
  });
  return volumes;
}

// Those that can be taken are, since any of them are of one moment.
Status create_at_cut(const Arguments& arguments, const std::vector<VolumeEntry>& volumes,
                     const VolumeTable& table, Time lifetime) {
  const std::string name = arguments.text("NAME");
  const auto cut = take_snapshots_at_cut(arguments, table, volumes, name, lifetime);
  AHEAD_TRY(cut);
  size_t taken = 0;
  for (const VolumeAtCut& result : *cut) {
    std::string trouble = result.error ? why_not_in_cut(result.error) : "";
    if (result.error == 0) {
      const auto servers = reach_as_administrator(arguments, result.volume);
      const auto snapshot = servers ? await_snapshot(**servers, name) : servers.error();
      if (!snapshot) trouble = snapshot.error().message;
    }
    taken += trouble.empty();
    if (trouble.empty()) continue;
    std::cerr << "/" << std::ranges::find(volumes, result.volume, &VolumeEntry::id)->path
              << " is left out: " << trouble << std::endl;
  }
  if (taken > 0) {
    std::cout << "Took " << format_count(taken, "snapshot") << " at one moment. Each is "
              << kSnapshotsFolder << "/" << name << " in its volume's root.\n";
  }
  if (taken == volumes.size()) return {};
  return Error{EIO, concat(volumes.size() - taken, " of the ", volumes.size(),
                           " volumes have no snapshot of that moment")};
}

Status create(const Arguments& arguments) {
  const std::string name = arguments.text("NAME");
  AHEAD_TRY(check_snapshot_name(name, kMaxName));
  const auto lifetime = arguments.has("--keep-for") ? arguments.duration("--keep-for")
                                                    : Result<nanoseconds>(nanoseconds(0));
  AHEAD_TRY(lifetime);
  if (arguments.has("--keep-for") && lifetime->count() < kSecond)
    return Error{EINVAL, "--keep-for must be at least 1s"};
  if (arguments.has("--recursive")) {
    const auto root = reach_as_administrator(arguments);
    AHEAD_TRY(root);
    const auto volumes = volumes_from(arguments, **root);
    AHEAD_TRY(volumes);
    const auto table = read_volume_table(arguments, **root);
    AHEAD_TRY(table);
    if (volumes->size() > 1) return create_at_cut(arguments, *volumes, *table, lifetime->count());
  }
  const auto servers = reach_volume(arguments);
  AHEAD_TRY(servers);
  AHEAD_TRY(take_snapshot(**servers, name, lifetime->count()));
  std::cout << "Took a snapshot, which is " << kSnapshotsFolder << "/" << name
            << " in the volume's root.\n";
  return {};
}

Status remove(const Arguments& arguments) {
  const auto servers = reach_volume(arguments);
  AHEAD_TRY(servers);
  // A mistyped name deletes none of the others.
  std::vector<SnapshotId> ids;
  for (const std::string& name : arguments.list("NAME")) {
    const auto found = find_snapshot(**servers, name);
    AHEAD_TRY(found);
    AHEAD_TRY(check_is_unlocked(*found));
    ids.push_back(found->id);
  }
  for (const SnapshotId id : ids)
    AHEAD_TRY((*servers)->ask(DeleteSnapshot{root_at(**servers), id}));
  std::cout << "Deleted " << format_count(ids.size(), "snapshot") << ".\n";
  return {};
}

Status lock(const Arguments& arguments) {
  if (arguments.has("--until") == arguments.has("--for"))
    return Error{EINVAL, "give either --until DATE or --for TIME"};
  const auto servers = reach_volume(arguments);
  AHEAD_TRY(servers);
  const Time now = (*servers)->welcome().now;
  Time until = 0;
  if (arguments.has("--for")) {
    const auto time = arguments.duration("--for");
    AHEAD_TRY(time);
    until = now + std::min<Time>(time->count(), kLongestSnapshotLock + kSecond);
  } else {
    AHEAD_TRY(assign(until, parse_moment(arguments.text("--until"))));
  }
  if (until <= now || until - now > kLongestSnapshotLock)
    return Error{EINVAL, "a lock must end in the future, and within 100 years"};
  const auto found = find_snapshot(**servers, arguments.text("NAME"));
  AHEAD_TRY(found);
  if (until < found->locked_until)
    return Error{EPERM,
                 check_is_unlocked(*found).error().message + ", and no lock can be shortened"};
  if ((*servers)->welcome().version < kSnapshotLocksVersion)
    return Error{EPROTONOSUPPORT, "upgrade every server first"};
  AHEAD_TRY(check_is_not_scratch(arguments, volume_of(root_at(**servers))));
  AHEAD_TRY((*servers)->ask(LockSnapshot{root_at(**servers), found->id, until}));
  std::cout << "Nobody can delete " << found->name << ", or its volume, until "
            << format_moment(until) << ".\n";
  return {};
}

// Each attempt first keeps the volume as it then is, since it may destroy what users saved
// meanwhile.
Status roll_back_to(const Arguments& arguments) {
  constexpr int kAttempts = 3;
  const auto kept_for = arguments.duration("--keep-present-for");
  AHEAD_TRY(kept_for);
  if (*kept_for < std::chrono::hours(1))
    return Error{EINVAL, "--keep-present-for must be at least 1h"};
  RolledBack done;
  for (int attempt = 1;; attempt++) {
    const auto servers = reach_volume(arguments);
    AHEAD_TRY(servers);
    client::DirectLink& link = **servers;
    const auto wanted = find_snapshot(link, arguments.text("NAME"));
    if (!wanted && done.has_changed()) {
      return Error{wanted.error().code,
                   wanted.error().message + "; it is partly rolled back: roll it back to another"};
    }
    AHEAD_TRY(wanted);
    const auto root = reach_as_administrator(arguments);
    const auto table = root ? read_volume_table(arguments, **root) : root.error();
    AHEAD_TRY(table);
    const auto all = list_snapshots(link);
    AHEAD_TRY(all);
    const auto present = take_snapshot(
        link, concat("before-rollback.", all->snapshots.back().id + 1), kept_for->count());
    AHEAD_TRY(present);
    done = {};
    const Status rolled = roll_back(link, *table, *wanted, *present, done);
    if (done.has_changed()) {
      std::cout << "The volume as it was is in " << kSnapshotsFolder << "/" << present->name
                << ", until " << format_moment(present->expires) << ".\n";
    } else {
      AHEAD_TRY(link.ask(DeleteSnapshot{root_at(link), present->id}));
    }
    if (rolled) break;
    if (rolled.error().code == EAGAIN && attempt < kAttempts) continue;
    if (!done.has_changed() && attempt == 1) return rolled;
    return Error{rolled.error().code,
                 rolled.error().message + "; it is partly rolled back: run this again to finish"};
  }
  for (const std::string& note : done.notes) std::cerr << note << '\n';
  std::cout << "Rolled back to " << arguments.text("NAME") << ": " << done.restored << " restored, "
            << done.removed << " removed, and " << done.mended << " given their old attributes.\n";
  return {};
}

void print_json(const SnapshotReport& report) {
  using nlohmann::json;
  json all = {{"snapshots", json::array()}, {"schedules", json::array()}};
  for (size_t index = 0; index < report.snapshots.size(); index++) {
    const VolumeSnapshot& one = report.snapshots[index];
    all["snapshots"].push_back(
        {{"name", one.name},
         {"taken", format_moment(one.taken)},
         {"expires", one.expires ? json(format_moment(one.expires)) : json()},
         {"locked_until", one.is_locked() ? json(format_moment(one.locked_until)) : json()},
         {"frees_bytes", index < report.frees.size() ? json(report.frees[index]) : json()},
         {"cut", one.token ? json(concat(cut_of(one))) : json()},
         {"schedule", one.schedule.empty() ? json() : json(one.schedule)}});
  }
  for (const SnapshotSchedule& one : report.schedules) {
    all["schedules"].push_back(
        {{"name", one.name}, {"every_seconds", one.every / kSecond}, {"keep", one.keep}});
  }
  std::cout << all.dump(2, ' ', false, json::error_handler_t::replace) << '\n';
}

Status list(const Arguments& arguments) {
  const auto servers = reach_volume(arguments);
  AHEAD_TRY(servers);
  const auto report = list_snapshots(**servers, !arguments.has("--no-sizes"));
  AHEAD_TRY(report);
  if (arguments.has("--json")) {
    print_json(*report);
    return {};
  }
  if (report->snapshots.empty()) std::cout << "This volume has no snapshots.\n";
  for (size_t index = 0; index < report->snapshots.size(); index++) {
    const VolumeSnapshot& one = report->snapshots[index];
    std::cout << std::left << std::setw(32) << one.name << ' ' << format_moment(one.taken)
              << (index < report->frees.size() ? "  frees " + format_size(report->frees[index])
                                               : "")
              << (one.expires ? "  until " + format_moment(one.expires) : "")
              << (one.is_locked() ? "  locked until " + format_moment(one.locked_until) : "")
              << '\n';
  }
  for (const SnapshotSchedule& one : report->schedules) {
    std::cout << "The schedule " << one.name << " takes one every "
              << format_duration(nanoseconds(one.every)) << ", and keeps " << one.keep << ".\n";
  }
  return {};
}

Status schedule(const Arguments& arguments) {
  const std::string name = arguments.text("NAME");
  AHEAD_TRY(check_snapshot_name(name, kMaxScheduleName));
  if (!arguments.has("--every") || !arguments.has("--keep"))
    return Error{EINVAL, "give both --every and --keep, as in `hourly --every 1h --keep 24`"};
  const auto every = arguments.duration("--every");
  AHEAD_TRY(every);
  if (every->count() < kSecond || every->count() % kSecond != 0)
    return Error{EINVAL, "--every must be a whole number of seconds"};
  const auto keep = arguments.number("--keep", 1, kMaxScheduledSnapshots);
  AHEAD_TRY(keep);
  const auto servers = reach_volume(arguments);
  AHEAD_TRY(servers);
  const auto set = (*servers)->ask(
      ScheduleSnapshots{root_at(**servers), {name, every->count(), static_cast<uint32_t>(*keep)}});
  if (!set && set.error().code == EMLINK) {
    return Error{EMLINK, concat("a volume's schedules may keep ", kMaxScheduledSnapshots,
                                " snapshots between them")};
  }
  if (!set) return explain_snapshot_error(set.error());
  std::cout << "A snapshot will be taken now and every " << format_duration(*every)
            << ", and the last " << *keep << " kept.\n";
  return {};
}

Status unschedule(const Arguments& arguments) {
  const std::string name = arguments.text("NAME");
  const auto servers = reach_volume(arguments);
  AHEAD_TRY(servers);
  const auto report = list_snapshots(**servers);
  AHEAD_TRY(report);
  if (std::ranges::count(report->schedules, name, &SnapshotSchedule::name) == 0)
    return Error{ENOENT, "the volume has no schedule named " + name};
  AHEAD_TRY((*servers)->ask(ScheduleSnapshots{root_at(**servers), {name}}));
  std::cout << "It will take no more. Those that it has taken stay until you delete them.\n";
  return {};
}

}  // namespace

std::vector<Command> snapshot_commands() {
  const Parameter folder = {"DIR", "The folder that `ahead cluster init` made"};
  const Parameter volume = {"PATH", "A volume's root, relative to the share's; / for the first"};
  const Parameter patience = {"--patience TIME", "How long to wait for an answer", "60s"};
  return {
      {"snapshot", "Take, schedule, list, lock and delete read-only snapshots of a volume"},
      {"snapshot create",
       "Take a snapshot, which users then find at PATH/.snapshot/NAME",
       {folder,
        volume,
        {"NAME", "Its name"},
        {"--keep-for TIME", "Delete it after this long, such as 30d"},
        {"--recursive", "Also of every volume below it, all at one moment"},
        patience},
       create},
      {"snapshot list",
       "Show a volume's snapshots, what deleting each would free, and its schedules",
       {folder,
        {"[PATH]", volume.help, "/"},
        {"--json", "Print JSON"},
        {"--no-sizes", "Leave out what each would free, for which a server reads every inode"},
        patience},
       list},
      {"snapshot lock",
       "Have the servers refuse to delete a snapshot, or its volume, until a date. Nobody can undo "
       "this",
       {folder,
        volume,
        {"NAME", "Which"},
        {"--until DATE", "In UTC, such as 2031-12-31 or 2031-12-31T18:00:00Z"},
        {"--for TIME", "Or from now, such as 365d"},
        patience},
       lock},
      {"snapshot rollback",
       "Make a volume's files what a snapshot shows, in place. It first takes a snapshot of the "
       "present",
       {folder,
        volume,
        {"NAME", "Which"},
        {"--keep-present-for TIME", "How long to keep that one", "7d"},
        patience},
       roll_back_to},
      {"snapshot delete",
       "Delete snapshots; their room returns with the servers' next sweep",
       {folder, volume, {"NAME...", "Which"}, patience},
       remove},
      {"snapshot schedule",
       "Have the servers take snapshots regularly, and delete the oldest",
       {folder,
        volume,
        {"NAME", "Of the schedule, such as hourly; its snapshots are named NAME.DATE_TIME, in UTC"},
        {"--every TIME", "How often, such as 1h or 1d"},
        {"--keep N", "How many of them to keep"},
        patience},
       schedule},
      {"snapshot unschedule",
       "End a schedule, and keep the snapshots that it has taken",
       {folder, volume, {"NAME", "The schedule"}, patience},
       unschedule},
  };
}

}  // namespace ahead::tools

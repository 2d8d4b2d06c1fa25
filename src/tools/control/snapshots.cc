#include "tools/control/snapshots.h"

#include <random>
#include <thread>

#include "base/log.h"

namespace ahead::tools {
namespace {

constexpr char kDeletedAlready[] = " was taken, but has been deleted already";

}  // namespace

Ino root_at(const client::DirectLink& servers) { return servers.welcome().root.ino; }

Error explain_snapshot_error(const Error& error) {
  if (error.code != ENOTDIR) return error;
  return {ENOTDIR,
          "the volume's root holds a file or folder of its own named .snapshot: rename it"};
}

std::string format_moment(Time time) {
  const time_t seconds = time / kSecond;
  tm parts{};
  char text[32] = {};
  std::strftime(text, sizeof text, "%FT%TZ", gmtime_r(&seconds, &parts));
  return text;
}

Result<Time> parse_moment(const std::string& text) {
  const std::string whole = text.find('T') == std::string::npos ? text + "T00:00:00Z" : text;
  tm parts{};
  const time_t seconds = strptime(whole.c_str(), "%FT%TZ", &parts) ? timegm(&parts) : -1;
  // The round trip refuses the 30th of February, and whatever follows the date.
  if (seconds > 0 && seconds < INT64_MAX / kSecond && format_moment(seconds * kSecond) == whole)
    return seconds * kSecond;
  return Error{EINVAL, "'" + text + "' is no date such as 2031-12-31 or 2031-12-31T18:00:00Z"};
}

Status check_is_unlocked(const VolumeSnapshot& snapshot) {
  if (!snapshot.is_locked()) return {};
  const bool is_overdue = snapshot.locked_until < wall_time().count();
  return Error{EPERM,
               concat("the snapshot ", snapshot.name, " is locked until ",
                      format_moment(snapshot.locked_until),
                      is_overdue ? ", and for as much longer as its servers were down" : "")};
}

Result<SnapshotReport> list_snapshots(client::DirectLink& servers, bool measures) {
  auto reply = servers.ask(ListSnapshots{root_at(servers), measures});
  AHEAD_TRY(reply);
  SnapshotReport report = reply->snapshots.value_or(SnapshotReport{});
  std::erase_if(report.snapshots, [](const VolumeSnapshot& one) { return !one.is_published; });
  // Those are the newest.
  report.frees.resize(std::min(report.frees.size(), report.snapshots.size()));
  return report;
}

Result<VolumeSnapshot> find_snapshot(client::DirectLink& servers, const std::string& name) {
  const auto report = list_snapshots(servers);
  AHEAD_TRY(report);
  const auto found = std::ranges::find(report->snapshots, name, &VolumeSnapshot::name);
  if (found != report->snapshots.end()) return *found;
  return Error{ENOENT, "the volume has no snapshot named " + name};
}

Result<VolumeSnapshot> take_snapshot(client::DirectLink& servers, const std::string& name,
                                     Time lifetime) {
  std::random_device random;
  const uint64_t token = uint64_t{random()} << 32 | random() | 1;
  if (const auto taken = servers.ask(CreateSnapshot{root_at(servers), name, token, lifetime});
      !taken) {
    if (taken.error().code == EEXIST)
      return Error{EEXIST, "there is already a snapshot named " + name};
    if (taken.error().code != EMLINK) return explain_snapshot_error(taken.error());
    return Error{EMLINK,
                 concat("a volume can have ", kMaxSnapshots, " snapshots: delete one first")};
  }
  auto taken = await_snapshot(servers, name);
  if (taken && taken->token != token) return Error{ENOENT, name + kDeletedAlready};
  return taken;
}

Result<VolumeSnapshot> await_snapshot(client::DirectLink& servers, const std::string& name) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(2))) {
    const auto reply = servers.ask(ListSnapshots{root_at(servers)});
    AHEAD_TRY(reply);
    const std::vector<VolumeSnapshot> all = reply->snapshots.value_or(SnapshotReport{}).snapshots;
    const auto own = std::ranges::find(all, name, &VolumeSnapshot::name);
    if (own == all.end()) return Error{ENOENT, name + kDeletedAlready};
    if (own->is_published) return *own;
  }
}

}  // namespace ahead::tools

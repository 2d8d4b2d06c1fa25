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

Result<SnapshotReport> list_snapshots(client::DirectLink& servers) {
  auto reply = servers.ask(ListSnapshots{root_at(servers)});
  AHEAD_TRY(reply);
  SnapshotReport report = reply->snapshots.value_or(SnapshotReport{});
  std::erase_if(report.snapshots, [](const VolumeSnapshot& one) { return !one.is_published; });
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

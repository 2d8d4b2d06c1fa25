#include "tools/control/cuts.h"

#include <iostream>
#include <random>
#include <thread>

#include "base/log.h"
#include "server/cluster/peers/caller.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;
using server::cluster::Caller;

constexpr int kLastTries = 3;  // once the deadline has passed, for the volumes that are up
constexpr auto kSayAfter = 5s;
constexpr auto kCutWithin = 20s;

// Any server can take a cut. The first to answer is likely to be well.
Result<std::string> find_cutter(Caller& caller, const VolumeTable& table) {
  std::map<std::string, server::cluster::Pending<server::cluster::AskVolumes>> open;
  for (const GroupEntry& group : table.groups) {
    for (const std::string& address : control_addresses(group.servers))
      open.emplace(address, caller.ask(address, server::cluster::AskVolumes{}));
  }
  Error why{EHOSTDOWN};
  for (const auto end = Clock::now() + 2s; !open.empty() && Clock::now() < end;) {
    for (auto one = open.begin(); one != open.end();) {
      if (!one->second.ready_within(1ms)) {
        ++one;
        continue;
      }
      const auto statuses = one->second.wait({});
      if (statuses && !statuses->empty()) {
        if (statuses->front().newest_version >= kCutVersion) return one->first;
        why = {EPROTONOSUPPORT};
      }
      one = open.erase(one);
    }
  }
  for (const auto& [address, pending] : open) caller.link_to(address)->hang_up();
  return why;
}

Cut try_to_cut(Caller& caller, const VolumeTable& table, const server::cluster::TakeCut& wish) {
  const auto cutter = find_cutter(caller, table);
  if (auto cut =
          cutter ? std::move(caller.ask_all({*cutter}, wish, kCutWithin)[0]) : cutter.error())
    return std::move(*cut);
  Cut cut;
  for (const VolumeId volume : wish.volumes)
    cut.push_back({volume, cutter ? EAGAIN : cutter.error().code});
  return cut;
}

}  // namespace

Result<Cut> take_snapshots_at_cut(const Arguments& arguments, const VolumeTable& table,
                                  const std::vector<VolumeEntry>& volumes, const std::string& name,
                                  Time lifetime) {
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  const Clock::time_point deadline = Clock::now() + *patience;
  const auto tls = strongest_tls(arguments.text("DIR"));
  AHEAD_TRY(tls);
  Caller caller(*tls);
  std::random_device random;
  const uint64_t token = (uint64_t{random()} << 32 | random()) << SnapshotsAtCut::kAttemptBits;
  server::cluster::TakeCut wish{.snapshots = {token, name, lifetime}};
  for (const VolumeEntry& volume : volumes) wish.volumes.push_back(volume.id);

  Clock::time_point say_at = Clock::now() + kSayAfter;
  bool has_older_servers = false;
  for (int late_tries = 0;;) {
    late_tries += Clock::now() >= deadline;
    wish.accepts_gaps = late_tries > 0 || has_older_servers;
    wish.snapshots.token++;
    const Cut cut = try_to_cut(caller, table, wish);
    const auto count = [&](int error) {
      return std::ranges::count(cut, error, &VolumeAtCut::error);
    };
    const bool is_settled = count(EAGAIN) + count(EBUSY) == 0;
    if (is_settled && count(EHOSTDOWN) == 0) return cut;
    if (late_tries >= (is_settled ? 1 : kLastTries)) return cut;
    has_older_servers = count(EPROTONOSUPPORT) > 0 && count(EHOSTDOWN) == 0;
    const auto down = std::ranges::find(cut, EHOSTDOWN, &VolumeAtCut::error);
    if (Clock::now() > say_at && down != cut.end()) {
      std::cerr << "Waiting for /"
                << std::ranges::find(volumes, down->volume, &VolumeEntry::id)->path
                << ", which is down, for as long as --patience allows." << std::endl;
      say_at = Clock::time_point::max();
    }
    std::this_thread::sleep_for(100ms + random() % 200 * 1ms);
  }
}

std::string why_not_in_cut(int error) {
  switch (error) {
    case EHOSTDOWN:
      return "it is down";
    case EBUSY:
    case EAGAIN:
      return "its sequencer did not answer in time";
    case EPROTONOSUPPORT:
      return "its servers have yet to be upgraded";
    case EEXIST:
      return "it already has a snapshot of that name";
    case EMLINK:
      return concat("a volume can have ", kMaxSnapshots, " snapshots: delete one first");
    case ENOTDIR:
      return "its root holds a file or folder of its own named .snapshot: rename it";
    case ESTALE:
      return "it is lost";
    default:
      return std::strerror(error);
  }
}

}  // namespace ahead::tools

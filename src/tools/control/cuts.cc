#include "tools/control/cuts.h"

#include <iostream>
#include <random>
#include <span>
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

// It waits for volumes that are down, until the deadline.
Cut cut_patiently(Caller& caller, const VolumeTable& table, server::cluster::TakeCut& wish,
                  Clock::time_point deadline) {
  std::random_device random;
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
    if (Clock::now() > say_at && down != cut.end() && table.find(down->volume)) {
      std::cerr << "Waiting for /" << table.find(down->volume)->path
                << ", which is down, for as long as --patience allows." << std::endl;
      say_at = Clock::time_point::max();
    }
    std::this_thread::sleep_for(100ms + random() % 200 * 1ms);
  }
}

// Those that are asleep on a majority of their servers, and on all that answer.
struct Sleeper {
  uint64_t applied = 0;
  // By a user, while it was last awake. Only its sequencer has counted that, in memory.
  bool may_be_changed = false;

  bool operator==(const Sleeper&) const = default;
};
std::map<VolumeId, Sleeper> find_sleepers(Caller& caller, const VolumeTable& table) {
  std::map<VolumeId, Sleeper> sleepers;
  for (const GroupEntry& group : table.groups) {
    std::map<VolumeId, std::vector<VolumeStatus>> views;
    size_t answers = 0;
    for (const auto& all :
         caller.ask_all(control_addresses(group.servers), server::cluster::AskVolumes{}, 2s)) {
      if (!all) continue;
      answers++;
      for (const VolumeStatus& one : *all) {
        if (one.is_asleep) views[one.id].push_back(one);
      }
    }
    for (const auto& [id, all] : views) {
      if (answers > group.servers.size() / 2 &&
          size_t(std::ranges::count(all, all[0].applied, &VolumeStatus::applied)) == answers)
        sleepers[id] = {all[0].applied,
                        std::ranges::any_of(all, &VolumeStatus::mutations) ||
                            std::ranges::none_of(all, &VolumeStatus::busy_nanoseconds)};
    }
  }
  return sleepers;
}

// Servers cannot have thousands of volumes open at once. So those that are asleep get their
// snapshots beforehand, a few at a time, and go back to sleep. One that no user has changed from
// then until after the cut of the rest has a snapshot of that moment too. Any other gets a new one.
class CutOfMany {
 public:
  static constexpr size_t kAtOnce = 16;

  CutOfMany(Caller& caller, const VolumeTable& table, server::cluster::TakeCut wish)
      : caller_(caller), table_(table), all_(wish.volumes), wish_(std::move(wish)) {}

  Cut take(Clock::duration patience) {
    constexpr int kRounds = 4;
    for (int round = 1;; round++) {
      std::map<VolumeId, Sleeper> sleepers = find_sleepers(caller_, table_);
      std::vector<VolumeId> asleep = unsettled(sleepers);
      std::erase_if(asleep, [&](VolumeId id) { return !sleepers.contains(id); });
      if (asleep.size() > kAtOnce) {
        for (size_t at = 0; at < asleep.size(); at += kAtOnce)
          settle(std::span(asleep).subspan(at, std::min(kAtOnce, asleep.size() - at)));
        sleepers = find_sleepers(caller_, table_);
      }
      wish_.volumes = unsettled(sleepers);
      Cut cut = wish_.volumes.empty()
                    ? Cut()
                    : cut_patiently(caller_, table_, wish_, Clock::now() + patience);
      const bool is_whole = unsettled(find_sleepers(caller_, table_)) == wish_.volumes;
      if (!is_whole && round < kRounds) continue;
      for (const VolumeId id : all_) {
        if (std::ranges::count(wish_.volumes, id) > 0) continue;
        cut.push_back(settled_.contains(id) ? settled_.at(id).first : VolumeAtCut{id, EAGAIN});
      }
      return cut;
    }
  }

 private:
  // It forgets the snapshots of those that have woken since.
  std::vector<VolumeId> unsettled(const std::map<VolumeId, Sleeper>& sleepers) {
    std::erase_if(settled_, [&](const auto& one) {
      return !sleepers.contains(one.first) || sleepers.at(one.first) != one.second.second;
    });
    std::vector<VolumeId> ids = all_;
    std::erase_if(ids, [this](VolumeId id) { return settled_.contains(id); });
    return ids;
  }

  void settle(std::span<const VolumeId> some) {
    wish_.volumes.assign(some.begin(), some.end());
    Cut cut = cut_patiently(caller_, table_, wish_, Clock::now() + 4s);
    std::erase_if(cut, [](const VolumeAtCut& one) { return is_passing(one.error); });
    for (const auto end = Clock::now() + 10s; !cut.empty() && Clock::now() < end;) {
      std::this_thread::sleep_for(200ms);
      const std::map<VolumeId, Sleeper> sleepers = find_sleepers(caller_, table_);
      std::erase_if(cut, [&](const VolumeAtCut& one) {
        const auto found = sleepers.find(one.volume);
        if (found == sleepers.end() || found->second.applied < one.point.position) return false;
        // A successor has not counted what its predecessor saved. Its term begins with an entry of
        // its own, so a change before that makes two.
        if (!found->second.may_be_changed && found->second.applied <= one.point.position + 1)
          settled_[one.volume] = {one, found->second};
        return true;
      });
    }
  }

  Caller& caller_;
  const VolumeTable& table_;
  const std::vector<VolumeId> all_;
  server::cluster::TakeCut wish_;
  std::map<VolumeId, std::pair<VolumeAtCut, Sleeper>> settled_;
};

}  // namespace

Result<Cut> take_snapshots_at_cut(const Arguments& arguments, const VolumeTable& table,
                                  const std::vector<VolumeEntry>& volumes, const std::string& name,
                                  Time lifetime) {
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  const auto tls = strongest_tls(arguments.text("DIR"));
  AHEAD_TRY(tls);
  Caller caller(*tls);
  std::random_device random;
  const uint64_t token = (uint64_t{random()} << 32 | random()) << SnapshotsAtCut::kAttemptBits;
  server::cluster::TakeCut wish{.snapshots = {token, name, lifetime}};
  for (const VolumeEntry& volume : volumes) wish.volumes.push_back(volume.id);
  if (volumes.size() > CutOfMany::kAtOnce) return CutOfMany(caller, table, wish).take(*patience);
  return cut_patiently(caller, table, wish, Clock::now() + *patience);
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

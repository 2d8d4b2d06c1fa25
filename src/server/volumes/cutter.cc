#include "server/volumes/cutter.h"

#include <ranges>
#include <set>

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;

// How long those that have paused wait for the rest. It doubles with each attempt, for servers that
// are busy or far apart.
constexpr auto kFirstWindow = 20ms, kLastWindow = 320ms;
static_assert(kLastWindow < std::chrono::nanoseconds(kLongestPause));

}  // namespace

Cut Cutter::take(const cluster::TakeCut& wish) {
  Results results;
  for (const VolumeId volume : wish.volumes) results[volume] = {volume, EHOSTDOWN};
  const Sequencers sequencers = find_sequencers(wish.volumes, results);
  const bool has_all = std::ranges::all_of(
      results | std::views::values, [](const VolumeAtCut& one) { return one.error == EAGAIN; });
  if (!sequencers.empty() && (has_all || wish.accepts_gaps)) {
    for (Clock::duration window = kFirstWindow;; window *= 2) {
      const bool is_last = window >= kLastWindow;
      if (try_to_cut(sequencers, wish.snapshots, window, is_last && wish.accepts_gaps, results) ||
          is_last)
        break;
      // By chance, so that two servers that each hold some pauses do not meet again.
      servers_.rest(window + window * static_cast<int>(random_() % 100) / 100);
    }
  }
  Cut cut;
  for (const auto& [volume, result] : results) cut.push_back(result);
  return cut;
}

// One that has been deposed may not know yet. Both are then asked, and only one can confirm.
Cutter::Sequencers Cutter::find_sequencers(const std::vector<VolumeId>& volumes, Results& results) {
  Sequencers sequencers;
  for (const auto& [server, statuses] : servers_.survey(volumes)) {
    for (const VolumeStatus& status : statuses) {
      const auto result = results.find(status.id);
      if (!status.is_sequencer || result == results.end()) continue;
      if (status.newest_version >= kCutVersion) {
        sequencers[server].push_back(status.id);
        result->second.error = EAGAIN;
      } else if (result->second.error == EHOSTDOWN) {
        result->second.error = EPROTONOSUPPORT;
      }
    }
  }
  return sequencers;
}

bool Cutter::try_to_cut(const Sequencers& sequencers, const SnapshotsAtCut& snapshots,
                        Clock::duration window, bool accepts_gaps, Results& results) {
  const PauseId pause{random_()};
  CutServers::ByServer<cluster::PauseVolumes> pauses;
  std::set<VolumeId> unpaused;
  for (const auto& [server, volumes] : sequencers) {
    pauses[server] = {pause, volumes, std::chrono::nanoseconds(window / 2).count()};
    for (const VolumeId volume : volumes) unpaused.insert(volume), results[volume].error = EAGAIN;
  }
  CutServers::ByServer<std::set<VolumeId>> paused;
  bool has_rival = false;
  for (const auto& [server, answers] : servers_.pause(pauses, window)) {
    for (const VolumeAtCut& answer : answers) {
      if (answer.error == 0) paused[server].insert(answer.volume), unpaused.erase(answer.volume);
      if (answer.error == EBUSY) results[answer.volume].error = EBUSY, has_rival = true;
    }
  }

  const bool goes_ahead = unpaused.empty() || (accepts_gaps && !has_rival);
  CutServers::ByServer<cluster::ReleaseVolumes> releases;
  for (const auto& [server, volumes] : sequencers) {
    cluster::ReleaseVolumes& release = releases[server] = {.pause = pause, .snapshots = snapshots};
    // One whose word has not come may pause only after the others have gone on.
    for (const VolumeId volume : volumes)
      (goes_ahead && paused[server].contains(volume) ? release.in_cut : release.others)
          .push_back(volume);
  }
  for (const auto& [server, answers] :
       servers_.release(releases, goes_ahead ? kSaveWithin + 1s : window)) {
    for (const VolumeAtCut& answer : answers) {
      if (answer.error != EAGAIN) results[answer.volume] = answer;
    }
  }
  return goes_ahead;
}

}  // namespace ahead::server::volumes

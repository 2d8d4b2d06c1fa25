#include "server/cluster/disk_health.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/fd.h"
#include "server/log/sync_time.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

// In failure timeouts. Commits need only a majority's disks, so clients seldom wait for this one.
constexpr int kHungDisk = 12, kHungDiskWhileClientsWait = 2;
// Every read waits for the store. One that crawls, rather than being blocked, gets far longer.
constexpr int kBlockedStore = 2, kCrawlingStore = 16;
// A peer that has finished this many probes meanwhile shows that not all disks are as bad.
constexpr uint64_t kProbesOfAHealthyPeer = 3;

}  // namespace

void probe_disk(const std::string& path, Peers& peers, std::chrono::milliseconds failure_timeout,
                std::stop_token stop) {
  while (rest(stop, failure_timeout / 2)) {
    // A disk that fails has not hung. Whoever writes real data reports that.
    if (const auto file = open_file(path, O_WRONLY | O_CREAT)) {
      std::ignore = write_all(file->get(), std::string_view("probe\n"));
      const Clock::time_point began = Clock::now();
      ::fdatasync(file->get());
      note_sync(Clock::now() - began);
    }
    peers.publish([](Report& self) {
      self.disk_probes++;
      self.sync_time = recent_sync_time().count();
    });
  }
}

const char* HangDetector::observe(const PeerView& view, const Signs& signs,
                                  std::chrono::milliseconds elapsed) {
  if (disk_has_hung(view, signs, elapsed)) return "its disk has hung";
  return store_has_hung(view, signs, elapsed) ? "its store has hung" : nullptr;
}

bool HangDetector::disk_has_hung(const PeerView& view, const Signs& signs,
                                 std::chrono::milliseconds elapsed) {
  const uint64_t writes = signs.blobs_written + view.self.disk_probes;
  disk_idle_for_ += elapsed;
  if (std::exchange(writes_, writes) != writes) {
    disk_idle_for_ = 0ms;
    probes_then_.clear();
  }
  bool another_is_healthy = false;
  for (const Report& peer : view.heard) {
    const uint64_t then = probes_then_.try_emplace(peer.id, peer.disk_probes).first->second;
    another_is_healthy |= peer.votes && peer.disk_probes >= then + kProbesOfAHealthyPeer;
  }
  clients_waiting_for_ = signs.reads_wait_for_disk ? clients_waiting_for_ + elapsed : 0ms;
  const int patience = clients_waiting_for_ >= timeout_ ? kHungDiskWhileClientsWait : kHungDisk;
  return another_is_healthy && disk_idle_for_ >= patience * timeout_;
}

bool HangDetector::store_has_hung(const PeerView& view, const Signs& signs,
                                  std::chrono::milliseconds elapsed) {
  const bool is_stuck = std::exchange(applied_, view.self.applied) == view.self.applied;
  const bool is_blocked = std::exchange(applier_time_, signs.applier_time) == signs.applier_time;
  const auto any_peer = [&](const auto& holds) { return std::ranges::any_of(view.heard, holds); };
  const bool is_overtaken = any_peer([&](const Report& peer) { return peer.applied > applied_; });
  const bool waits = signs.applier_time && is_stuck;
  applier_blocked_for_ = waits && is_blocked ? applier_blocked_for_ + elapsed : 0ms;
  applying_for_ = waits && is_overtaken ? applying_for_ + elapsed : 0ms;
  return (is_overtaken && applier_blocked_for_ >= kBlockedStore * timeout_ &&
          applying_for_ >= timeout_) ||
         applying_for_ >= kCrawlingStore * timeout_;
}

}  // namespace ahead::server::cluster

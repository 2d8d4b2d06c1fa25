// Finds out that the sequencer's disk has hung, as opposed to being slow, so that it can resign.
//
// The thread that answers the peers' polls touches no disk, so such a server looks well to them.
// And a fixed time limit would not do: when every disk is slow, the office would go round and
// round. So each server syncs a small file several times a second, and reports how often that has
// finished. A disk has hung if it has finished nothing at all while another server's did several.
// That is said quickly only while clients are waiting for it.
//
// None of this is needed for safety. A needless resignation costs clients about 0.3 s.
#pragma once

#include <map>
#include <stop_token>

#include "server/cluster/peers.h"

namespace ahead::server::cluster {

// Keeps syncing the file at `path`, and counts and times that in this server's Report.
void probe_disk(const std::string& path, Peers& peers, std::chrono::milliseconds failure_timeout,
                std::stop_token stop);

// It has no clock: it counts the time that it is given, so a pause of the whole process is no hang.
class HangDetector {
 public:
  struct Signs {
    // Rises whenever the disk finishes one of the log's writes. A disk that is merely overloaded
    // can take seconds over a probe, but keeps doing those.
    uint64_t blobs_written = 0;
    bool reads_wait_for_disk = false;
    // Empty unless entries are being applied to the store. Otherwise the processor time of the
    // thread that does it, which rises however busy the machine is, unless that thread is blocked.
    std::optional<std::chrono::nanoseconds> applier_time;
  };

  explicit HangDetector(std::chrono::milliseconds failure_timeout) : timeout_(failure_timeout) {}

  // Returns why this server should resign, or null.
  const char* observe(const PeerView& view, const Signs& signs, std::chrono::milliseconds elapsed);

 private:
  bool disk_has_hung(const PeerView& view, const Signs& signs, std::chrono::milliseconds elapsed);
  bool store_has_hung(const PeerView& view, const Signs& signs, std::chrono::milliseconds elapsed);

  const std::chrono::milliseconds timeout_;

  uint64_t writes_ = 0;  // this server's, at the last look
  std::chrono::milliseconds disk_idle_for_{}, clients_waiting_for_{};
  std::map<ServerId, uint64_t> probes_then_;  // each peer's, when this disk last finished a write

  std::optional<std::chrono::nanoseconds> applier_time_;
  Position applied_ = 0;
  std::chrono::milliseconds applier_blocked_for_{}, applying_for_{};
};

}  // namespace ahead::server::cluster

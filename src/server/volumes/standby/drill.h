// A drill: a copy of the share at one complete cut, which another process serves beside this
// standby's server. It has another authority and another id, so no client or server of the share
// can take it for that. Its stores are hard links to the mirrors', which go on following.
//
//   <data>/drill/server.toml  credentials/  log  data/
//          volumes/drill/     its data/volumes
//
// The servers of a drill must agree on a cut, and a store cannot go back. So each first links its
// stores, and holds its inboxes. The command then names a cut that has become complete since.
#pragma once

#include "server/cluster/etcd/process.h"
#include "server/cluster/peers/messages.h"
#include "server/volumes/standby/copy.h"

namespace ahead::server::volumes::standby {

// Safe on any thread. The drill ends with this object.
class Drill {
 public:
  using Copies = std::map<VolumeId, std::shared_ptr<Copy>>;

  explicit Drill(const ServerConfig& config) : config_(config) { end(); }
  ~Drill() { end(); }

  // `copies` hold the complete cut.
  Status prepare(const Copies& copies);
  Status start(const cluster::DrillStandby& order);
  void end();
  // Call it each second. The standby needs the disk more than the drill does.
  void watch();
  std::string address() const;  // empty unless it runs

 private:
  struct Source {
    std::shared_ptr<Copy> copy;
    std::shared_ptr<void> hold;
  };

  Status place_store(const cluster::PlacedVolume& volume, const cluster::DrillStandby& drill);
  Status write_settings(const cluster::DrillStandby& drill, const GroupEntry& group) const;
  void clear();  // needs `working_`

  const ServerConfig& config_;
  const std::string folder_ = config_.data + "/drill", data_ = folder_ + "/data";
  const std::string volumes_ = config_.data + "/volumes/drill";

  std::mutex working_;  // for the next three; taken first
  std::map<VolumeId, Source> sources_;
  Clock::time_point prepared_at_;
  std::unique_ptr<etcd::Process> server_;

  mutable std::mutex mutex_;
  std::string address_;
};

}  // namespace ahead::server::volumes::standby

// A Cutter's connections to the control address of every server.
#pragma once

#include "server/cluster/peers/caller.h"
#include "server/frontend/directory.h"
#include "server/volumes/cutter.h"

namespace ahead::server::volumes {

// For one thread. Whoever takes cuts often should keep it, and so its connections.
class CutLinks final : public CutServers {
 public:
  // Once `stop` is requested, no call waits.
  CutLinks(const Directory& directory, std::shared_ptr<Tls> tls, std::stop_token stop)
      : directory_(directory), stop_(std::move(stop)), caller_(std::move(tls)) {}

  // Otherwise a volume that is asleep counts as down.
  void wake_sleepers() { wakes_ = true; }

  ByServer<std::vector<VolumeStatus>> survey(const std::vector<VolumeId>& volumes) override;
  ByServer<std::vector<VolumeAtCut>> pause(const ByServer<cluster::PauseVolumes>& orders,
                                           Clock::duration patience) override;
  ByServer<std::vector<VolumeAtCut>> release(const ByServer<cluster::ReleaseVolumes>& orders,
                                             Clock::duration patience) override;
  void rest(Clock::duration time) override;

 private:
  // `is_enough` is given each server that has answered or failed, with its answer or null.
  template <class R>
  ByServer<typename R::Answer> ask_each(const ByServer<R>& requests, Clock::duration patience,
                                        const auto& is_enough);

  const Directory& directory_;
  const std::stop_token stop_;
  cluster::Caller caller_;
  bool wakes_ = false;
  std::map<std::string, Clock::time_point> silent_since_;  // by server
};

}  // namespace ahead::server::volumes

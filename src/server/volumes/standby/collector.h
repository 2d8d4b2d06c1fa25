// Gets a cut from the main site each second, tells the standby's servers of it, and finds out when
// it is complete.
//
// One server's does that, and the others' rest for as long as they hear from a server with a lower
// number. Nothing depends on there being only one: that a cut is complete is a fact about the
// servers' disks, whoever finds it out.
#pragma once

#include <thread>

#include "server/cluster/peers/caller.h"
#include "server/frontend/config.h"
#include "server/volumes/standby/open_cuts.h"

namespace ahead::server::volumes::standby {

// Safe on any thread.
class Collector {
 public:
  // `tls` is for dialling. `complete` is what this server's disk has.
  Collector(const ServerConfig& config, std::shared_ptr<Tls> tls,
            std::optional<cluster::SiteCut> complete);

  // This server has been told that, by its own collector or another.
  void hear(const cluster::TellCuts& news);
  // Why no cut comes, if this one knows.
  std::string trouble() const;

 private:
  bool is_in_charge() const;
  void keep_asking(std::stop_token stop);
  Status add(cluster::SiteCut cut);
  void keep_telling(std::stop_token stop);
  void note_complete(const cluster::SiteCut& cut);

  const ServerConfig& config_;
  const std::shared_ptr<Tls> tls_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  bool has_news_ = false;
  OpenCuts open_;
  std::optional<cluster::SiteCut> complete_, newest_;
  std::optional<cluster::SiteCut> sure_;  // which the main site is told of
  std::vector<GroupEntry> sources_;
  Clock::time_point heard_main_at_, rests_until_;
  std::string trouble_;

  std::jthread asking_, telling_;
};

}  // namespace ahead::server::volumes::standby

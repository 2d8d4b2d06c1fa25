// What a serving server does about the share's other site: see docs/internals/standby.md.
//
//   <data>/closed-for-standby   see cluster::CloseSite
//          at-standby           a complete cut of some seconds ago, after which the logs are kept
//          superseded           a later site serves
//
// The standby does all the asking. So without one, or with one that is down, nothing here runs.
#pragma once

#include "server/volumes/cut_links.h"
#include "server/volumes/resident.h"
#include "server/volumes/standby/at_promotion.h"

namespace ahead::server::volumes {

inline constexpr char kClosedFile[] = "/closed-for-standby", kSupersededFile[] = "/superseded";
inline constexpr char kAtStandbyFile[] = "/at-standby";
// In the data folder of a promoted server: see cluster::AskSite::wants_lost_paths.
inline constexpr char kLostPathsFile[] = "/lost-paths";

// Safe on any thread.
class MainSite {
 public:
  using EachServer = std::function<void(const std::function<void(VolumeId, Server&)>&)>;

  MainSite(const Premises& premises, std::stop_token stop, EachServer each_server)
      : premises_(premises), stop_(std::move(stop)), each_server_(std::move(each_server)) {}

  // Both fail if a later site serves the share. The first knows that from the disk. The second
  // needs the table, and asks the standby, in case that was promoted while this site was off.
  Status open();
  Status check_is_not_superseded();

  bool is_closed() const { return is_closed_; }
  std::optional<Directory::AtStandby> at_standby(VolumeId volume) const;
  standby::AtPromotion& at_promotion() { return at_promotion_; }
  // Nothing if the request is not about sites.
  std::optional<Result<std::string>> answer(const cluster::PeerRequest& request);
  // Ends the server if the writ is a later site's.
  Status halt(const std::string& writ);
  // For a promoted server. Returns once each server of the site before it has seen the writ, and
  // nothing more is kept for them.
  void keep_halting_former_site(std::stop_token stop);

 private:
  Result<cluster::SiteStatus> status(const cluster::AskSite& ask);
  void note_complete(const cluster::SiteCut& cut);
  Result<cluster::SiteCut> take_cut();
  Status close(bool is_closed);
  Error superseded() const;

  const Premises& premises_;
  const std::stop_token stop_;
  const EachServer each_server_;
  std::atomic<bool> is_closed_ = false, is_halted_ = false;

  std::timed_mutex cutting_;  // for the next two
  std::optional<CutLinks> links_;
  Clock::time_point next_cut_;

  std::mutex closing_, noting_;
  mutable std::mutex mutex_;
  std::optional<cluster::SiteCut> complete_, noted_;
  Clock::time_point next_note_;

  standby::AtPromotion at_promotion_{premises_.config.data, premises_.directory};
};

}  // namespace ahead::server::volumes

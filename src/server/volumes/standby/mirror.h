// One volume on a standby's server. One thread follows the volume's log into the inbox, and another
// applies what complete cuts have.
//
//   <folder>/copy-N/   see copy.h
//            incoming/ lent/
//
// A new copy is of a later moment than the complete cut, and counts only once a cut has passed it.
// Until then the copy before it stays, or the standby would have no state at all to promote.
#pragma once

#include "server/volumes/follower.h"
#include "server/volumes/standby/copy.h"
#include "server/volumes/standby/folders.h"

namespace ahead::server::volumes::standby {

// The folders of its copies, oldest first.
Result<std::vector<std::string>> list_copies(const std::string& folder);
// Moves a whole store there, as its newest copy.
Status install_copy(const std::string& folder, const std::string& store);

// Safe on any thread.
class Mirror final : private Follower::Keeper {
 public:
  // What the server knows of the cuts, and of who has this volume.
  struct Course {
    std::optional<LogPoint> complete;
    Position newest = 0;
    // "host:port". One server of a group uses the long link, and the others follow it.
    std::vector<std::string> earlier_peers, main, later_peers;
  };

  // `tls` is for dialling.
  Mirror(const ServerConfig& config, std::shared_ptr<Tls> tls, VolumeId volume, Course course);
  ~Mirror() override;

  void stop();
  void steer(Course course);
  bool holds(const LogPoint& point) const { return copy_with(point) != nullptr; }
  std::shared_ptr<Copy> copy_with(const LogPoint& point) const;  // or null
  cluster::MirrorStatus status() const;
  // A request for cluster::feed_of() the volume.
  Result<std::string> feed(const cluster::PeerRequest& request);

 private:
  std::vector<std::string> sources() const override;
  Status approach(cluster::Caller& caller, const std::string& source) override;
  Status install(const std::string& incoming) override;
  Result<std::shared_ptr<Store>> open(Follower::FindChunk find_chunk) override;
  Position reach(const Store&) const override { return current()->inbox().last(); }
  Status follow(cluster::Caller& caller, const std::string& source, Store& store,
                std::stop_token stop) override;
  bool is_verified() const override { return current()->is_verified(); }
  void note_verified() override;
  void say(const std::string& trouble) override;

  struct Asked {
    cluster::Pending<cluster::GetLog> part;
    size_t bytes = 0;
  };

  bool has_peer_with_copy(cluster::Caller& caller, const std::vector<std::string>& peers,
                          bool or_soon) const;
  Result<cluster::LogPart> await_part(Asked& asked, const std::stop_token& stop);
  // Returns whether a cut has more than `last`.
  bool await_more_than(Position last, Clock::duration patience, std::stop_token stop);
  void keep_applying(std::stop_token stop);
  void drop_needless_copies();
  std::shared_ptr<Copy> current() const;

  const ServerConfig& config_;
  const VolumeId volume_;
  const std::string folder_;
  cluster::Lender lender_{folder_ + "/lent"};
  size_t part_bytes_ = kMiB;     // the follower's: what the link carries in good time
  size_t loans_from_peers_ = 0;  // the follower's: that it has tried since its last copy

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  Course course_;
  std::string trouble_;
  bool has_news_ = false;  // for the applier
  Clock::time_point next_word_;

  Follower follower_;
  std::vector<std::shared_ptr<Copy>> copies_;  // under `mutex_`; the last is followed
  std::jthread following_, applying_;
};

}  // namespace ahead::server::volumes::standby

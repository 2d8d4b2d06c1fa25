// The next generation of a volume that is moving to this server's group: see mover.h.
#pragma once

#include "server/volumes/follower.h"
#include "server/volumes/resident.h"

namespace ahead::server::volumes {

class Arrival final : private Follower::Keeper {
 public:
  // `report` is given each new status, of which it fills in only the positions and the trouble.
  Arrival(const Premises& premises, const VolumeEntry& entry, const std::string& folder,
          std::function<void(const VolumeStatus&)> report);

  // Until it is stopped.
  void run(std::stop_token stop);

 private:
  std::vector<std::string> sources() const override;
  Status approach(cluster::Caller& caller, const std::string& source) override;
  Status install(const std::string& incoming) override;
  Result<std::shared_ptr<Store>> open(Follower::FindChunk find_chunk) override;
  Position reach(const Store& store) const override { return store.applied(); }
  Status follow(cluster::Caller& caller, const std::string& source, Store& store,
                std::stop_token stop) override;
  bool is_verified() const override { return is_verified_; }
  void note_verified() override { is_verified_ = true; }
  void say(const std::string& trouble) override;

  std::optional<std::string> doubt_of_disk() const;

  const Premises& premises_;
  const VolumeEntry entry_;
  const std::string folder_;
  const std::function<void(const VolumeStatus&)> report_;
  Follower follower_;
  VolumeStatus progress_;
  std::atomic<bool> is_verified_ = false;
};

}  // namespace ahead::server::volumes

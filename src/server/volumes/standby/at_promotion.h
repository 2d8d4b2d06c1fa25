// A promoted server keeps each store as it was at the promotion's cut, in hard links. The old
// site's stores have gone past that cut, and are taken back with these: see former_site.h.
//
//   at-promotion-V/store/   see folders.h
//                  entry    the promotion's own, in the root volume
#pragma once

#include <mutex>
#include <stop_token>

#include "server/cluster/peers/messages.h"
#include "server/frontend/directory.h"
#include "server/store/store.h"

namespace ahead::server::volumes::standby {

// Safe on any thread.
class AtPromotion {
 public:
  // `store` is at the cut. `entry` is empty but for the root volume.
  static Status keep(const std::string& data, VolumeId volume, Store& store,
                     const std::string& entry);
  static Status remove_all(const std::string& data);

  AtPromotion(std::string data, const Directory& directory)
      : data_(std::move(data)), directory_(directory) {}

  // Removes them, and returns, once the old site is back or given up, or their room is needed.
  void tidy(std::stop_token stop);

  Result<cluster::GetRowsAtCut::Answer> rows(const cluster::GetRowsAtCut& ask);
  Result<std::string> chunk(VolumeId volume, const Hash& hash);
  // The root volume's entry after that position, if it is the promotion's own.
  std::optional<std::string> entry_after(VolumeId volume, Position position) const;

 private:
  Result<std::shared_ptr<Store>> open(VolumeId volume);

  const std::string data_;
  const Directory& directory_;
  std::mutex mutex_;
  std::pair<VolumeId, std::shared_ptr<Store>> last_opened_;
};

}  // namespace ahead::server::volumes::standby

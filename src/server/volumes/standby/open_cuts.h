// The cuts that a standby has been given, and that have yet to become complete.
#pragma once

#include <map>

#include "server/cluster/peers/site_messages.h"

namespace ahead::server::volumes::standby {

class OpenCuts {
 public:
  static constexpr size_t kMost = 12;

  const std::vector<cluster::SiteCut>& all() const { return cuts_; }
  // A standby that is far behind must reach each of its cuts before that is forgotten. So when
  // there are too many, they are thinned out, the more the older they are.
  void add(cluster::SiteCut cut);
  void drop_through(const cluster::SiteCut& complete);

 private:
  std::vector<cluster::SiteCut> cuts_;  // oldest first
};

// For each server that has answered a TellCuts with these `cuts`, by its address.
using Holdings = std::map<std::string, cluster::TellCuts::Answer>;

// Whether a promotion would find this cut, or a later one. Only then may a client count on it.
bool is_sure_to_be_found(const cluster::SiteCut& complete, const Holdings& holdings);
// The last of which most servers of each group hold that group's volumes. Null if there is none.
const cluster::SiteCut* newest_complete(const std::vector<cluster::SiteCut>& cuts,
                                        const Holdings& holdings);

}  // namespace ahead::server::volumes::standby

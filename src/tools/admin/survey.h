#pragma once

#include <map>
#include <set>

#include "server/cluster/peers/caller.h"

namespace ahead::tools {

using namespace server::cluster;

// The running cluster, as reached with the server.toml files in a folder or its subfolders.
class Survey {
 public:
  static Result<Survey> take(const std::string& folder);

  const Membership& membership() const { return membership_; }
  // Null if that server did not answer.
  const Report* find(ServerId id) const {
    return reports_.contains(id) ? &reports_.at(id) : nullptr;
  }

  bool has_mixed_versions() const;

  // Returns how far the log reaches now. Under load a healthy follower is always a little behind,
  // so this asks again for a moment, until each server with a store has got that far.
  Result<server::Position> let_followers_reach_head();

  // These return the new membership. They keep trying for a while, since an election may be on.
  Result<Membership> add(const std::string& peer_address);
  Result<Membership> remove(ServerId id);

 private:
  // Asks any server that votes, but for `shunned`.
  template <class R>
  Result<Membership> change(const R& request, ServerId shunned);
  Status refresh();

  std::unique_ptr<Caller> caller_;
  std::set<std::string> addresses_;
  Membership membership_;
  std::map<ServerId, Report> reports_;
};

}  // namespace ahead::tools

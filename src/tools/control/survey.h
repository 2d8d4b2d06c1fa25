#pragma once

#include <map>
#include <set>

#include "server/cluster/peers/caller.h"

namespace ahead::tools {

using namespace server::cluster;

std::string client_address_for(const std::string& peer_address);

// One running group, as reached with the server.toml files in a folder or its subfolders.
class Survey {
 public:
  // ENOENT if the folder has no server of that group, or only a single one without peers.
  static Result<Survey> take(const std::string& folder, GroupId group);
  static Result<Survey> take(std::shared_ptr<Tls> tls, std::set<std::string> peer_addresses,
                             std::set<ServerId> of_other_groups = {});
  // The groups that the folder has servers of, and the ids that those have or had.
  static Result<std::map<GroupId, std::set<ServerId>>> groups_in(const std::string& folder);

  const Membership& membership() const { return membership_; }
  // Null if that server did not answer.
  const Report* find(ServerId id) const {
    return reports_.contains(id) ? &reports_.at(id) : nullptr;
  }

  bool has_mixed_versions() const;

  // Returns how far the log reaches now. Under load a healthy follower is always a little behind,
  // so this asks again for a moment, until each server with a store has got that far.
  Result<server::Position> let_followers_reach_head();

  // Gives the operator's word to each server that asks for it, until the group has a sequencer.
  Status vouch(Clock::duration patience);

  // These return the new membership. They keep trying for a while, since an election may be on.
  Result<Membership> add(const std::string& peer_address, ServerId least_id);
  Result<Membership> remove(ServerId id, bool is_foreign);

 private:
  // Asks any server that votes, but for `shunned`.
  template <class R>
  Result<Membership> change(const R& request, ServerId shunned);
  Status refresh();

  std::unique_ptr<Caller> caller_;
  std::set<ServerId> of_other_groups_;
  std::set<std::string> addresses_;
  Membership membership_;
  std::map<ServerId, Report> reports_;
};

}  // namespace ahead::tools

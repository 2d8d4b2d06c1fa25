// Changes to who is in the cluster, in the roster and in etcd. Each is safe to repeat.
#pragma once

#include "server/cluster/context.h"

namespace ahead::server::cluster {

std::string etcd_peer_url(const Seat& seat);

// The new server has a seat but no vote, until it has started and caught up.
Result<Roster> add_server(const Context& context, const std::string& address);
// Refuses if the servers that remain would have no working majority.
Result<Roster> remove_server(const Context& context, ServerId id);

// This server's own.
Status set_votes(const Context& context, bool votes);

// Removes the etcd members with these peer URLs.
Status remove_members(const Context& context, const std::function<bool(const std::string&)>& which);

}  // namespace ahead::server::cluster

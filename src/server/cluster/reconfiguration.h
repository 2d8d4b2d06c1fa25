// Changes to who is in the cluster, in the membership and in etcd. Each is safe to repeat.
#pragma once

#include "server/cluster/context.h"

namespace ahead::server::cluster {

std::string etcd_peer_url(const Member& member);

// The new server is a member without a vote, until it has started and caught up.
Result<Membership> add_server(const Context& context, const std::string& address,
                              ServerId least_id);
// Makes this group refuse the certificate of a server that another group has removed.
Result<Membership> shun_foreign_server(const Context& context, ServerId id);
// Refuses if the servers that remain would have no working majority.
// `volumes` are all the others of the group, each of which has its own log.
Result<Membership> remove_server(const Context& context, std::span<const Context* const> volumes,
                                 ServerId id);

// This server's own.
Status set_votes(const Context& context, bool votes);

// Removes the etcd members with these peer URLs.
Status remove_members(const Context& context, const std::function<bool(const std::string&)>& which);
// A server that rejoins just as it is removed leaves its learner behind, and etcd allows only one.
Status remove_stray_learners(const Context& context);

}  // namespace ahead::server::cluster

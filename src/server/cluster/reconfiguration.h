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

Status remove_member_at(const Context& context, const std::string& peer_url);
// A server that rejoins just as it is removed leaves its new member behind. That would count among
// those who must make a majority, or take the one place that etcd has for a learner.
Status remove_stray_members(const Context& context);

// A removal takes a server's etcd member first. If that has happened to this server, it takes
// itself out of the membership, since whoever began may have died. `had_member` says that it has
// seen its member work, and has not tried to remove it since.
Status finish_own_removal(const Context& context, bool had_member);

}  // namespace ahead::server::cluster

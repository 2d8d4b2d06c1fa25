// Turns a server of a site that has been superseded into one of the new site's standby. Its stores
// have the new site's history up to the promotion's cut, and then changes that only they have.
//
//  1. It plays its logs onto its stores, and exports those changes: see lost_writes.h. Each store
//     that has nothing more to give gets a file `way-back`, with the rows that they have touched.
//  2. It notes that in <data>/returning, and removes the logs.
//  3. It gives those rows the values that they had at the cut (see at_promotion.h), and hands each
//     store to its Mirror. That verifies it like any new copy, and so fetches the chunks it lacks.
//     A store without `way-back` is set aside, and the Mirror copies that volume.
//  4. It removes <data>/superseded.
//
// Each step can be done again, so a server that is killed goes on where it was.
#pragma once

#include <stop_token>

#include "server/cluster/peers/config.h"
#include "server/frontend/config.h"
#include "wire/net/tls.h"

namespace ahead::server::volumes::standby {

inline constexpr char kIsReturning[] = "it is taking up what it had as a server of the old site";

bool is_of_former_site(const ServerConfig& config);
// It waits for the new site, and gives ECANCELED once it is stopped. `tls` is for dialling.
Status leave_former_site(const ServerConfig& config, const cluster::ClusterConfig& peers,
                         std::shared_ptr<Tls> tls, std::stop_token stop);

}  // namespace ahead::server::volumes::standby

// A server of the standby site, until it is promoted. See docs/internals/standby.md.
//
//   <data>/complete-cut            the newest that it knows of. No store is applied beyond that
//          mirror-0/               the root volume's copies: see mirror.h
//          volumes/mirror-V/       those of volume V
//   <credentials>/                 to listen with
//                 follower/        to dial with; they can only read
//
// It runs no etcd and no sequencer, and answers no user.
#pragma once

#include <stop_token>

#include "server/cluster/peers/config.h"
#include "server/frontend/config.h"

namespace ahead::server::volumes::standby {

// Returns when asked to stop, or once it is promoted: see promotion.h.
Status stand_by(const ServerConfig& config, const cluster::ClusterConfig& peers,
                std::stop_token stop);

}  // namespace ahead::server::volumes::standby

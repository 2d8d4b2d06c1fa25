// A server's whole life, alone or in a cluster.
#pragma once

#include <stop_token>

#include "server/cluster/peers/config.h"
#include "server/frontend/config.h"
#include "wire/net/tls.h"

namespace ahead::server::cluster {

// Each returns once asked to stop, or with the reason why it cannot go on.
Status serve_alone(const ServerConfig& config, std::shared_ptr<Tls> tls, std::stop_token stop);
Status serve_in_cluster(const ServerConfig& config, const ClusterConfig& cluster,
                        std::shared_ptr<Tls> tls, std::stop_token stop);

}  // namespace ahead::server::cluster

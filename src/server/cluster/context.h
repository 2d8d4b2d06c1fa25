#pragma once

#include "server/cluster/ledger.h"
#include "server/cluster/parcels.h"
#include "server/cluster/peers.h"

namespace ahead::server::cluster {

// What the parts of a clustered server share. It outlives them all.
struct Context {
  const ClusterConfig& config;
  Peers& peers;
  etcd::Client& etcd;
  Ledger& ledger;
  Parcels& parcels;

  etcd::Endpoint& own_member() const { return etcd.at(config.own_member()); }
};

}  // namespace ahead::server::cluster

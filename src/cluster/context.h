#pragma once

#include "cluster/ledger.h"
#include "cluster/parcels.h"
#include "cluster/peers.h"

namespace ahead::cluster {

// What the parts of a clustered server share. It outlives them all.
struct Context {
  const ClusterConfig& config;
  Peers& peers;
  etcd::Client& etcd;
  Ledger& ledger;
  Parcels& parcels;

  etcd::Endpoint& own_member() const { return etcd.at(config.own_member()); }
};

}  // namespace ahead::cluster

#pragma once

#include "server/cluster/blob_store.h"
#include "server/cluster/etcd_log.h"
#include "server/cluster/peers.h"

namespace ahead::server::cluster {

// What the parts of a clustered server share. It outlives them all.
struct Context {
  const ClusterConfig& config;
  Peers& peers;
  etcd::Client& etcd;
  EtcdLog& etcd_log;
  BlobStore& blobs;
  const Peers& group = peers;  // of the group's own log, for whose guests `peers` is their own

  etcd::Endpoint& own_member() const { return etcd.at(config.own_member()); }
};

}  // namespace ahead::server::cluster

#pragma once

#include "server/cluster/blob_store.h"
#include "server/cluster/etcd_log.h"
#include "server/cluster/peers.h"
#include "server/cluster/records.h"

namespace ahead::server::cluster {

// What the parts of a clustered server share. It outlives them all.
struct Context {
  const ClusterConfig& config;
  Peers& peers;
  etcd::Client& etcd;
  EtcdLog& etcd_log;
  BlobStore& blobs;
  RecentRecords& recent;
  const Peers& group = peers;  // of the group's own log, for whose guests `peers` is their own

  etcd::Endpoint& own_member() const { return etcd.at(config.own_member()); }
  // An outside etcd may hold the log of others. Nothing is to be learned from it until LocalMember
  // has looked into that.
  bool may_have_foreign_log() const { return !config.runs_member() && group.view().self.founding; }
};

}  // namespace ahead::server::cluster

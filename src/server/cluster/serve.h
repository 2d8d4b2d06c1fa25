// Runs one volume's store, log and server until asked to stop, or until one of them cannot go on.
#pragma once

#include <stop_token>

#include "server/cluster/log_recovery.h"
#include "server/cluster/node.h"
#include "server/frontend/server.h"

namespace ahead::server::cluster {

struct Instance {
  ServerConfig config;
  std::shared_ptr<Tls> tls;
  const Directory& directory;
  // Told of each server that has started, and with nulls before that one ends.
  std::function<void(Server*, Store*)> announce;
};

Status serve_alone(const Instance& instance, std::stop_token stop);

// Brings the store in `data` up to date from a single server's log.
Status replay_local_log(const std::string& data, const VisitOldLog& visit = {});
// Does that if there is such a log, and removes
// it. The server may have been killed, and a cluster is to be founded on its store. A server's
// serial number is just its number, so whatever revokes one of the `founders` is dropped: it meant
// another server, under the old authority.
Status absorb_local_log(const std::string& data, const Membership& founders);
// Drops those revocations from a table, and returns whether there were any.
bool reinstate(VolumeTable& table, const Membership& founders);

// A store that is damaged or too old is replaced with a copy of a peer's.
Status serve_in_cluster(const Instance& instance, Node& node, std::stop_token stop);

// The libraries that a volume starts cannot wait for a descriptor, as the rest of the server does.
bool has_descriptors_to_start(size_t volumes);

}  // namespace ahead::server::cluster

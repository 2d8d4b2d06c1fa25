// The [cluster] table of a server's configuration.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "base/config/config.h"
#include "server/cluster/peers/membership.h"
#include "wire/net/address.h"

namespace ahead::server::cluster {

// An empty file of this name in the data folder lets a server help found a cluster, once.
inline constexpr char kFoundFile[] = "found";
// With this one, the operator vouches, once, that the disk is the server's latest.
inline constexpr char kVouchFile[] = "vouch";

// What to listen on: the host if it is an IP address, or else every interface.
Address listening(Address address);

// A server's etcd member takes the two ports after its peer port.
bool is_peer_address(const std::string& text);
Address etcd_peer_address(const std::string& peer_address);
Address etcd_client_address(const std::string& peer_address);

struct ClusterConfig {
  ServerId id = 0;
  // The peer address of server 1, 2, ...; empty for one that was removed. Used only until the
  // server has learnt the membership.
  std::vector<std::string> servers;

  // The IP address to listen on, if the others reach this server through some other.
  std::string bind;

  // A server that is silent for this long is taken to have failed.
  std::chrono::milliseconds failure_timeout{300};
  // False is the operator's standing word that no device is ever rolled back.
  bool wait_for_all = true;
  // How much log is kept for a server that is away, to spare it a copy of the whole store.
  uint64_t retained_bytes = 512 * kMiB;

  std::string etcd_program = "etcd";
  // An existing etcd, as "host:port", in place of a member on each server.
  std::vector<std::string> etcd;
  std::string etcd_credentials;  // a folder like the server's own, which is the default
  std::string etcd_prefix = "ahead/";

  void read(ConfigFile& file);

  bool runs_member() const { return etcd.empty(); }
  const std::string& address() const { return servers[id - 1]; }
  // `address`, which is one of this server's own, as it is from the inside.
  Address local(Address address) const {
    return {bind.empty() ? address.host : bind, address.port};
  }
  std::string own_member() const { return local(etcd_client_address(address())).text(); }
  Membership membership() const;
};

}  // namespace ahead::server::cluster

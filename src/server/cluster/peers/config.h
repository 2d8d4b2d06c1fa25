// The [cluster] table of a server's configuration.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "base/config/config.h"
#include "server/cluster/peers/membership.h"
#include "wire/net/address.h"

namespace ahead::server::cluster {

// An empty file of this name in the data folder lets a server help found a cluster, or start alone
// with an empty disk, once.
inline constexpr char kFoundFile[] = "found";
// This one does so whatever the disk holds: see log_recovery.h.
inline constexpr char kFoundAgainFile[] = "found-again";
// With this one, the operator gives up the writes that only a missing or damaged log has.
inline constexpr char kLogIsLostFile[] = "log-is-lost";
// With this one, the operator vouches, once, that the disk is the server's latest.
inline constexpr char kVouchFile[] = "vouch";

// In ClusterConfig::servers, stands for a server of another group.
inline constexpr char kInAnotherGroup[] = "-";

// What to listen on: the host if it is an IP address, or else every interface.
Address listening(Address address);
bool is_numeric(const Address& address);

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
  // It spares the servers those members; no gain was measured. None by default, since somebody must
  // then run that etcd and have it compact itself. Name one if your site already does. See
  // journal/cluster-failover.md.
  std::vector<std::string> etcd;
  std::string etcd_credentials;  // a folder like the server's own, which is the default
  std::string etcd_prefix = "ahead/";

  // These are not in the file. A group has one log of its own, whose servers run etcd and decide
  // who votes. Each further volume has a copy of this configuration, with these set.
  struct Guest {
    std::string name;  // of the volume and its generation: a route, and part of its keys in etcd
    uint64_t first_position = 0;
    uint32_t seat = 0;
    bool is_attached = false;
  };
  std::optional<Guest> guest;

  void read(ConfigFile& file);
  // Where this log's peer listens on the server at that address.
  std::string routed(const std::string& address) const {
    return guest ? address + "/" + guest->name : address;
  }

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

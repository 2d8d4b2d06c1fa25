#include "server/cluster/peers/config.h"

#include <arpa/inet.h>

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

Address ports_after(const std::string& address, uint16_t count) {
  Address place = *Address::parse(address);
  place.port += count;
  return place;
}

}  // namespace

void ClusterConfig::read(ConfigFile& file) {
  file.require("cluster.id", id);
  file.require("cluster.servers", servers);
  file.read("cluster.bind", bind);
  file.read("cluster.failure_timeout", failure_timeout);
  file.read("cluster.wait_for_all", wait_for_all);
  file.read_size("cluster.retained_log", retained_bytes);
  file.read("cluster.etcd_program", etcd_program);
  file.read("cluster.etcd", etcd);
  file.read_path("cluster.etcd_credentials", etcd_credentials);
  file.read("cluster.etcd_prefix", etcd_prefix);

  for (const std::string& server : servers) {
    if (server.empty() || server == kInAnotherGroup) continue;
    if (!is_peer_address(server)) file.reject("cluster.servers", "must each be \"host:port\"");
    if (std::ranges::count(servers, server) > 1) file.reject("cluster.servers", "must differ");
  }
  if (id == 0 || id > servers.size() || !is_peer_address(address())) {
    file.reject("cluster.id", "must be this server's place in cluster.servers, counting from 1");
  }
  if (retained_bytes > kEtcdQuotaBytes / 8) {
    file.reject("cluster.retained_log", "must be at most 1GiB, so that etcd cannot fill up");
  }
  if (failure_timeout < 100ms || failure_timeout > 30s) {
    file.reject("cluster.failure_timeout", "must be between 100ms and 30s");
  }
}

Membership ClusterConfig::membership() const {
  Membership membership;
  for (const std::string& address : servers) {
    const ServerId next = membership.next_id++;
    if (address == kInAnotherGroup) {
      membership.foreign.push_back(next);
    } else if (!address.empty()) {
      membership.members.push_back({.id = next, .address = address, .votes = true});
    }
  }
  return membership;
}

bool is_numeric(const Address& address) {
  in_addr ignored;
  return address.host.find(':') != address.host.npos ||
         ::inet_pton(AF_INET, address.host.c_str(), &ignored) == 1;
}

Address listening(Address address) {
  return {is_numeric(address) ? address.host : "0.0.0.0", address.port};
}

bool is_peer_address(const std::string& text) {
  const auto address = Address::parse(text);
  return address && address->port > 0 && address->port <= UINT16_MAX - 2;
}

Address etcd_peer_address(const std::string& peer_address) { return ports_after(peer_address, 1); }

Address etcd_client_address(const std::string& peer_address) {
  return ports_after(peer_address, 2);
}

}  // namespace ahead::server::cluster

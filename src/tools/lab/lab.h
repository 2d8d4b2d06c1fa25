// A lab on disk:
//
//   lab.toml                         what `up` decided
//   authority/  addresses/           as from `ahead cluster init`, so `ahead user` works too
//   emulator/                        the process that emulates the links
//   server-N/  server.toml credentials/ data/ log pid
//   standby/   lab.toml server-N/    the second site, if there is one
//   NAME/      client.toml credentials/ state/ mnt/ log pid
#pragma once

#include <string>
#include <vector>

#include "tools/lab/part.h"
#include "wire/net/address.h"

namespace ahead::tools::lab {

inline constexpr int kMaxServers = 99, kMaxServersWithStandby = 50;

// Each lab has loopback addresses of its own, so the ports are the same in all.
inline constexpr uint16_t kClientPort = 17440, kMetricsPort = 17439;
inline constexpr uint16_t kPeerPort = 17441, kPeerPortCount = 3;  // the later ones are etcd's

struct Lab {
  std::string folder;   // absolute
  std::string network;  // "127.x.y"
  int servers = 0;
  int groups = 1;              // the servers are dealt into them in order
  bool peers_relayed = false;  // the servers reach each other through the link emulator
  bool has_second_site = false, is_second_site = false;
  int numbers_before = 0;  // its servers have the numbers after that one in the cluster

  // Either site of a lab is a Lab, but only the first has clients and the link emulator.
  Lab second_site() const;
  std::string top() const { return is_second_site ? folder.substr(0, folder.rfind('/')) : folder; }

  static Result<Lab> open(const std::string& folder);
  Status save() const;

  std::string path(const std::string& name) const { return folder + "/" + name; }
  std::string server_folder(int server) const { return path("server-" + std::to_string(server)); }

  int group_size() const { return servers / groups; }
  int group_of(int server) const { return 1 + (server - 1) / group_size(); }
  std::string client_address(int server) const {
    return host(server) + ":" + std::to_string(kClientPort);
  }

  // Where a server listens, and where the other servers reach it.
  std::string host(int server) const {
    return network + "." + std::to_string(server + (is_second_site ? 200 : 0));
  }
  std::string peer_host(int server) const { return host(peers_relayed ? server + 100 : server); }

  Part link_emulator() const { return Part(top() + "/emulator"); }
  Part server(int server) const { return Part(server_folder(server)); }
  Part client(const std::string& name) const { return Part(path(name)); }
  std::vector<std::string> clients() const;
};

// For the TOML files that a lab writes. Of two lines with one key, the later counts.
Status write_toml(const std::string& path, const std::vector<std::string>& lines);

}  // namespace ahead::tools::lab

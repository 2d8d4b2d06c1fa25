#pragma once

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <thread>

#include "base/config/config.h"
#include "base/limits.h"
#include "wire/protocol/volumes.h"

namespace ahead::server {

// See docs/operate/server.md.
struct ServerConfig {
  std::string listen;
  std::string data;
  std::string credentials;
  // "host:port" for /metrics and /health. Off if empty, since the port asks for no credentials.
  // Turn it on where a monitor watches the servers, on a network that you trust. It gains no speed,
  // and its cost was not measured. See journal/server-latency.md for what it can show.
  std::string metrics;
  uint64_t cache_size = 1 * kGiB;
  unsigned threads = std::clamp(std::thread::hardware_concurrency(), 1u, 8u);
  unsigned spread_above = 64;  // connections
  unsigned max_connections_per_user = 1024;
  std::chrono::nanoseconds lock_lease = std::chrono::seconds(60);
  std::chrono::nanoseconds orphan_grace = std::chrono::minutes(10);
  std::chrono::nanoseconds sweep_every = std::chrono::minutes(10);
  std::chrono::nanoseconds directory_refresh = std::chrono::seconds(20);
  // See volumes/sleep.h.
  std::chrono::nanoseconds sleep_after = std::chrono::hours(1);
  unsigned awake_volumes = 32;
  uint64_t standby_log = 64 * kGiB;  // of each volume
  uint32_t root_owner = ::geteuid();
  uint32_t root_group = ::getegid();
  GroupId group = kFirstGroup;
  uint64_t group_identity = 0;             // see GroupEntry
  std::vector<std::string> known_servers;  // "host:port" of some that have the table of volumes

  // The [standby] table, which `ahead standby add` writes. It stays after a promotion.
  struct Standby {
    uint32_t id = 0;                // this server's number
    std::vector<std::string> main;  // "host:port" of the main site's servers
    bool discovers = true;          // off where those are tunnels, which must not be bypassed
  };
  std::optional<Standby> standby;

  // These are not in the file. Each volume in a process has a copy of the rest, with its own
  // `listen` and `data`.
  VolumeId volume{};
  uint32_t generation = 0;
  // The volume has slept for so long since its log ended at that entry.
  uint64_t slept_at = 0;
  Time slept_for = 0;

  // Leaves finish() to the caller, who may read more.
  void read(ConfigFile& file);

  // The cache is shared by the store's blocks and the sequencer's rows.
  uint64_t store_cache_bytes() const { return cache_size / 4; }
  uint64_t row_cache_bytes() const { return cache_size - store_cache_bytes(); }
};

}  // namespace ahead::server

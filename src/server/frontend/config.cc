#include "server/frontend/config.h"

#include "wire/net/address.h"

namespace ahead::server {

void ServerConfig::read(ConfigFile& file) {
  file.require("listen", listen);
  file.require_path("data", data);
  file.require_path("credentials", credentials);
  file.read("metrics", metrics);
  file.read_size("cache_size", cache_size);
  file.read("threads", threads);
  file.read("spread_above", spread_above);
  file.read("max_connections_per_user", max_connections_per_user);
  file.read("lock_lease", lock_lease);
  file.read("orphan_grace", orphan_grace);
  file.read("sweep_every", sweep_every);
  file.read("directory_refresh", directory_refresh);
  file.read("sleep_after", sleep_after);
  file.read("awake_volumes", awake_volumes);
  file.read_size("standby_log", standby_log);
  file.read("root_owner", root_owner);
  file.read("root_group", root_group);
  file.read("group", group);
  file.read("group_identity", group_identity);
  file.read("known_servers", known_servers);
  if (file.has("standby")) {
    standby = Standby{};
    file.require("standby.id", standby->id);
    file.require("standby.main", standby->main);
    file.read("standby.discover_servers", standby->discovers);
    if (standby->main.empty() || !std::ranges::all_of(standby->main, Address::is_valid))
      file.reject("standby.main", "must list servers of the main site, each as \"host:port\"");
  }
  if (group < kFirstGroup) file.reject("group", "must be at least 1");
  if (group != kFirstGroup && known_servers.empty()) {
    file.reject("known_servers", "must list some servers of group 1");
  }
  if (!std::ranges::all_of(known_servers, Address::is_valid)) {
    file.reject("known_servers", "must each be \"host:port\"");
  }
  if (!Address::is_valid(listen)) file.reject("listen", "must be \"host:port\"");
  if (!metrics.empty() && !Address::is_valid(metrics))
    file.reject("metrics", "must be \"host:port\"");
  if (threads < 1 || threads > 256) file.reject("threads", "must be from 1 to 256");
  if (max_connections_per_user < 1) file.reject("max_connections_per_user", "must be at least 1");
  if (lock_lease < std::chrono::seconds(1)) file.reject("lock_lease", "must be at least 1s");
  if (directory_refresh < std::chrono::milliseconds(100))
    file.reject("directory_refresh", "must be at least 100ms");
  if (sleep_after < std::chrono::seconds(1)) file.reject("sleep_after", "must be at least 1s");
  if (awake_volumes < 1) file.reject("awake_volumes", "must be at least 1");
  if (orphan_grace < std::chrono::seconds(1)) file.reject("orphan_grace", "must be at least 1s");
}

}  // namespace ahead::server

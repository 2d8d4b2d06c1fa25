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
  file.read("root_owner", root_owner);
  file.read("root_group", root_group);
  if (!Address::is_valid(listen)) file.reject("listen", "must be \"host:port\"");
  if (!metrics.empty() && !Address::is_valid(metrics))
    file.reject("metrics", "must be \"host:port\"");
  if (threads < 1 || threads > 256) file.reject("threads", "must be from 1 to 256");
  if (max_connections_per_user < 1) file.reject("max_connections_per_user", "must be at least 1");
  if (lock_lease < std::chrono::seconds(1)) file.reject("lock_lease", "must be at least 1s");
  if (orphan_grace < std::chrono::seconds(1)) file.reject("orphan_grace", "must be at least 1s");
}

}  // namespace ahead::server

#include "client/daemon/config.h"

#include <unistd.h>

#include <algorithm>

#include "base/config/config.h"
#include "base/fd.h"
#include "base/units.h"
#include "wire/net/address.h"

namespace ahead::client {

bool may_be_virtual_machine() {
  const Result<std::string> processors = read_file("/proc/cpuinfo");
  return !processors || processors->find(" hypervisor") != std::string::npos ||
         ::access("/sys/hypervisor/type", F_OK) == 0;
}

Result<ClientConfig> ClientConfig::load(const std::string& path) {
  auto file = ConfigFile::open(path);
  AHEAD_TRY(file);
  ClientConfig config;
  file->require_path("mount", config.mount);
  file->require_path("folder", config.folder);
  file->require("servers", config.servers);
  file->require_path("credentials", config.credentials);
  file->read("office_cache", config.office_cache);
  file->read_size("cache_size", config.cache_bytes);
  config.user_cache_bytes = std::max<uint64_t>(config.cache_bytes / 5, kMinCacheBytes);
  file->read_size("user_cache_size", config.user_cache_bytes);
  file->read_size("max_undo", config.max_undo);
  file->read("discover_servers", config.discover_servers);
  file->read("read_leases", config.read_leases);
  if (const char* const wish = std::getenv("AHEAD_LEASES"); wish && *wish) {
    if (wish != std::string_view("on") && wish != std::string_view("off"))
      return Error{EINVAL, "AHEAD_LEASES must be on or off"};
    config.read_leases = wish == std::string_view("on");
  }
  config.clock_keeps_running = !may_be_virtual_machine();
  file->read("clock_keeps_running", config.clock_keeps_running);
  file->read("syncfs_may_miss_writes", config.syncfs_may_miss_writes);
  file->read("read_only", config.read_only);
  std::chrono::nanoseconds patience = config.patience;
  file->read("patience", patience);
  config.patience = std::chrono::ceil<std::chrono::seconds>(patience);  // "500ms" is not 0
  file->read("private_folders", config.private_folders);
  for (const std::string& path : config.private_folders) {
    if (!path.starts_with('/') && !path.starts_with("~/"))
      file->reject("private_folders", "must each begin with / or ~/");
  }
  file->read("private_tmp", config.private_tmp);
  file->read("shares_java_counters", config.shares_java_counters);
  file->read("plain_programs", config.plain_programs);
  size_t listed_bytes = 0;
  for (const std::string& name : config.plain_programs) {
    listed_bytes += name.size() + 1;
    if (name.empty() || name.find_first_of("/,") != name.npos)
      file->reject("plain_programs", "must each be one program's name, without its folder");
  }
  if (listed_bytes >= kMaxPath) file->reject("plain_programs", "is too long");
  if (config.servers.empty()) file->reject("servers", "must name at least one server");
  if (!std::ranges::all_of(config.servers, Address::is_valid)) {
    file->reject("servers", "must each be \"host:port\"");
  }
  if (!config.office_cache.empty() && !Address::is_valid(config.office_cache)) {
    file->reject("office_cache", "must be \"host:port\"");
  }
  if (config.cache_bytes < kMinCacheBytes) {
    file->reject("cache_size", "must be at least " + format_size(kMinCacheBytes));
  }
  if (config.user_cache_bytes < kMinCacheBytes) {
    file->reject("user_cache_size", "must be at least " + format_size(kMinCacheBytes));
  }
  AHEAD_TRY(file->finish());
  return config;
}

}  // namespace ahead::client

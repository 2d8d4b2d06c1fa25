#include "client/daemon/saved_members.h"

#include <algorithm>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "wire/protocol/codec.h"

namespace ahead::client {
namespace {

struct SavedMembers {
  std::vector<std::string> configured, members;

  AHEAD_FIELDS(configured, members)
};

std::string path_for(const ClientConfig& config) { return config.notes_folder() + "/members"; }

}  // namespace

std::vector<std::string> load_members(const ClientConfig& config) {
  if (!config.discover_servers) return {};
  const auto bytes = read_file(path_for(config));
  const auto saved = bytes ? decode<SavedMembers>(*bytes) : std::nullopt;
  if (saved && saved->configured == config.servers) return saved->members;
  if (!saved && (bytes || bytes.error().code != ENOENT))
    log_warning(path_for(config), " cannot be read, so only the configured servers are asked");
  return {};
}

// A client whose list is right writes nothing.
void save_members(const ClientConfig& config, const std::vector<std::string>& members) {
  const auto is_configured = [&](const std::string& member) {
    return std::ranges::count(config.servers, member) > 0;
  };
  if (std::ranges::all_of(members, is_configured)) return;
  const Status saved =
      replace_file(path_for(config), encode(SavedMembers{config.servers, members}));
  if (!saved) log_warning("cannot note the cluster's servers: ", saved.error().message);
}

}  // namespace ahead::client

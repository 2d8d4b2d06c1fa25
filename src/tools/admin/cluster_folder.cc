#include "tools/admin/cluster_folder.h"

#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/durable.h"
#include "base/fd.h"
#include "tools/admin/volumes.h"
#include "wire/trust/authority.h"

namespace ahead::tools {

bool is_cluster_folder(const Arguments& arguments) {
  return ::access((arguments.text("DIR") + "/client.toml").c_str(), F_OK) != 0;
}

std::string authority_of(const Arguments& arguments) {
  return arguments.text("DIR") + "/authority";
}

Result<std::vector<std::string>> client_addresses(const Arguments& arguments) {
  const std::string folder = arguments.text("DIR") + "/addresses/";
  auto servers = list_folder(folder);
  AHEAD_TRY(servers);
  std::ranges::sort(*servers);
  for (std::string& server : *servers) {
    const auto address = read_file(folder + server);
    AHEAD_TRY(address);
    server = address->substr(0, address->find('\n'));
  }
  return servers;
}

Result<std::shared_ptr<Tls>> administrator_tls(const std::string& authority_folder) {
  const auto authority = Authority::load(authority_folder);
  AHEAD_TRY(authority);
  const auto credentials = authority->issue_administrator();
  AHEAD_TRY(credentials);
  return Tls::create(*credentials);
}

Result<std::unique_ptr<client::DirectLink>> reach_as_administrator(const Arguments& arguments,
                                                                   VolumeId volume) {
  const auto servers = client_addresses(arguments);
  AHEAD_TRY(servers);
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  const auto tls = administrator_tls(authority_of(arguments));
  AHEAD_TRY(tls);
  return client::DirectLink::connect(*tls, *servers, *patience, volume);
}

Result<std::unique_ptr<client::DirectLink>> reach_volume(const Arguments& arguments) {
  // A new cluster moves to the newest version a moment after its servers have met.
  constexpr int kTries = 20;
  for (int tries = 1;; tries++, std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    auto servers = reach_as_administrator(arguments);
    AHEAD_TRY(servers);
    if ((*servers)->welcome().version >= 7) {
      const auto volume = volume_at(arguments, **servers, arguments.text("PATH"));
      AHEAD_TRY(volume);
      if (volume->id == VolumeId::root) return servers;
      return reach_as_administrator(arguments, volume->id);
    }
    if (tries < kTries) continue;
    return Error{EPROTO, "that needs every server to be upgraded: see `ahead cluster status`"};
  }
}

}  // namespace ahead::tools

#include "tools/admin/cluster_folder.h"

#include <algorithm>

#include "base/durable.h"
#include "base/fd.h"
#include "wire/trust/authority.h"

namespace ahead::tools {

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

Result<std::unique_ptr<client::DirectLink>> reach_as_administrator(const Arguments& arguments) {
  const auto servers = client_addresses(arguments);
  AHEAD_TRY(servers);
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  const auto tls = administrator_tls(authority_of(arguments));
  AHEAD_TRY(tls);
  return client::DirectLink::connect(*tls, *servers, *patience);
}

}  // namespace ahead::tools

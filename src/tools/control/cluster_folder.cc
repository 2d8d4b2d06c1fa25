#include "tools/control/cluster_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <thread>

#include "base/config/config.h"
#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "client/daemon/config.h"
#include "fs/content/chunk.h"
#include "server/cluster/peers/config.h"
#include "tools/control/survey.h"
#include "tools/control/volumes.h"
#include "wire/net/address.h"
#include "wire/trust/authority.h"
#include "wire/trust/x509.h"

namespace ahead::tools {
namespace {

Result<client::ClientConfig> backup_config(const Arguments& arguments) {
  return client::ClientConfig::load(arguments.text("DIR") + "/client.toml");
}

Result<std::shared_ptr<Tls>> backup_tls(const Arguments& arguments) {
  const auto config = backup_config(arguments);
  AHEAD_TRY(config);
  const auto credentials = Credentials::load(config->credentials);
  AHEAD_TRY(credentials);
  const auto holder = credentials->holder();
  AHEAD_TRY(holder);
  if (holder->backs_up) return Tls::create(*credentials);
  return Error{EACCES, arguments.text("DIR") +
                           " holds a user's credentials, and not the cluster's or a backup's"};
}

// One server's folder lists no addresses for clients, but its peers know their own.
Result<std::vector<std::string>> addresses_known_to_server(const std::string& folder) {
  auto file = ConfigFile::open(folder + "/server.toml");
  AHEAD_TRY(file);
  std::vector<std::string> servers;
  GroupId group = kFirstGroup;
  file->read("known_servers", servers);
  file->read("group", group);
  const auto survey = Survey::take(folder, group);
  AHEAD_TRY(survey);
  for (const Member& member : survey->membership().members) {
    const Report* const report = survey->find(member.id);
    if (report && std::ranges::count(servers, report->client_address) == 0)
      servers.push_back(report->client_address);
  }
  return servers;
}

constexpr uint16_t kDefaultClientPort = 7440;

Result<std::string> peer_address_for(const std::string& word) {
  const bool has_port = word.find(':') != word.npos && !word.ends_with(']');
  auto address = Address::parse(has_port ? word : concat(word, ":", kDefaultClientPort));
  if (address && address->port++ && server::cluster::is_peer_address(address->text()) &&
      word.find_first_of("'\"/, \n") == word.npos) {
    return address->text();
  }
  return Error{EINVAL, "'" + word + "' is not HOST or HOST:PORT; an IPv6 address goes in brackets"};
}

Result<std::string> address_in(const std::string& path) {
  const auto text = read_file(path);
  AHEAD_TRY(text);
  std::string address;
  std::istringstream(*text) >> address;
  if (const auto parsed = Address::parse(address); !parsed)
    return Error{EINVAL, path + ": " + parsed.error().message};
  return address;
}

}  // namespace

bool is_cluster_folder(const Arguments& arguments) {
  return ::access(authority_of(arguments).c_str(), F_OK) == 0 ||
         ::access((arguments.text("DIR") + "/client.toml").c_str(), F_OK) != 0;
}

Result<Fd> await_turn(const Arguments& arguments) {
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  Fd folder(::open(arguments.text("DIR").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // A folder that cannot be opened is reported later, and one that cannot be locked goes without.
  for (const auto end = Clock::now() + *patience;
       ::flock(folder.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
       std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    if (Clock::now() > end)
      return Error{EBUSY,
                   "another command is still changing the servers or volumes through this folder"};
  }
  return folder;
}

std::string authority_of(const Arguments& arguments) {
  return arguments.text("DIR") + "/authority";
}

Result<std::vector<std::string>> peer_addresses_for(const std::vector<std::string>& words) {
  std::vector<std::string> addresses;
  for (const std::string& word : words) {
    const auto address = peer_address_for(word);
    AHEAD_TRY(address);
    if (std::ranges::count(addresses, *address)) return Error{EINVAL, word + " is given twice"};
    addresses.push_back(*address);
  }
  return addresses;
}

std::string folder_of_site(const std::string& cluster, SiteNumber site) {
  return site == 0   ? cluster
         : site == 1 ? cluster + "/standby"
                     : concat(cluster, "/standby-", site);
}

Result<SiteNumber> serving_site(const std::string& cluster) {
  const auto text = read_file(cluster + "/serving-site");
  if (!text && (text.error().code == ENOENT || text.error().code == ENOTDIR)) return SiteNumber{0};
  AHEAD_TRY(text);
  if (SiteNumber site = 0; std::istringstream(*text) >> site && site <= kLastSite) return site;
  return Error{EINVAL, cluster + "/serving-site does not hold a site's number"};
}

Status set_serving_site(const std::string& cluster, SiteNumber site) {
  return replace_file(cluster + "/serving-site", concat(site, "\n"));
}

std::string serving_folder(const std::string& cluster) {
  const auto site = serving_site(cluster);
  return site ? folder_of_site(cluster, *site) : cluster + "/serving-site";
}

Result<std::map<uint32_t, std::string>> addresses_in(const std::string& site_folder) {
  const auto names = list_folder(site_folder + "/addresses/");
  AHEAD_TRY(names);
  std::map<uint32_t, std::string> addresses;
  for (const std::string& name : *names) {
    // An editor's backup is no server.
    if (name.find_first_not_of("0123456789") != std::string::npos) continue;
    AHEAD_TRY(assign(addresses[std::strtoul(name.c_str(), nullptr, 10)],
                     address_in(concat(site_folder, "/addresses/", name))));
  }
  return addresses;
}

Result<std::string> listed_address(const Arguments& arguments, const std::string& number) {
  return address_in(concat(serving_folder(arguments.text("DIR")), "/addresses/", number));
}

Result<std::vector<std::string>> client_addresses(const Arguments& arguments) {
  if (!is_cluster_folder(arguments)) {
    const auto config = backup_config(arguments);
    AHEAD_TRY(config);
    return config->servers;
  }
  AHEAD_TRY(serving_site(arguments.text("DIR")));
  const std::string folder = serving_folder(arguments.text("DIR"));
  if (::access((folder + "/addresses").c_str(), F_OK) != 0 &&
      ::access((folder + "/server.toml").c_str(), F_OK) == 0)
    return addresses_known_to_server(folder);
  const auto listed = addresses_in(folder);
  AHEAD_TRY(listed);
  std::vector<std::string> servers;
  for (const auto& [number, address] : *listed) servers.push_back(address);
  return servers;
}

Result<std::shared_ptr<Tls>> administrator_tls(const std::string& authority_folder) {
  // A restore dials several times for each volume, and a new key costs more than a handshake.
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<Tls>> issued;
  const std::lock_guard lock(mutex);
  std::shared_ptr<Tls>& tls = issued[authority_folder];
  if (tls) return tls;
  const auto authority = Authority::load(authority_folder);
  AHEAD_TRY(authority);
  const auto credentials = authority->issue_administrator();
  AHEAD_TRY(credentials);
  AHEAD_TRY(assign(tls, Tls::create(*credentials)));
  return tls;
}

Result<std::shared_ptr<Tls>> strongest_tls(const std::string& folder) {
  auto tls = administrator_tls(folder + "/authority");
  if (tls) return tls;
  // A server that has been removed has no address any more.
  const auto numbers = list_folder(folder + "/addresses");
  const auto names = numbers ? numbers : list_folder(folder);
  AHEAD_TRY(names);
  std::vector<std::string> places = *names;
  for (std::string& place : places) place = (numbers ? "server-" : "") + place;
  places.insert(places.begin(), ".");
  for (const std::string& place : places) {
    auto file = ConfigFile::open(folder + "/" + place + "/server.toml");
    std::string credentials;
    if (file) file->read_path("credentials", credentials);
    if (file && file->has("standby")) credentials += "/promoted";
    if (!credentials.empty()) return Tls::load(credentials);
  }
  return tls;
}

Result<Hash> authority_fingerprint(const Arguments& arguments) {
  std::string folder = authority_of(arguments);
  if (!is_cluster_folder(arguments)) {
    const auto config = backup_config(arguments);
    AHEAD_TRY(config);
    folder = config->credentials;
  }
  const auto text = read_file(folder + "/" + Credentials::kServersAuthorityFile);
  AHEAD_TRY(text);
  const auto certificate = parse_certificate(*text);
  AHEAD_TRY(certificate);
  return hash_chunk(to_pem(*certificate));
}

Result<std::unique_ptr<client::DirectLink>> reach_as_administrator(
    const Arguments& arguments, VolumeId volume, std::optional<Clock::duration> patience) {
  const auto servers = client_addresses(arguments);
  AHEAD_TRY(servers);
  if (!patience) AHEAD_TRY(assign(patience.emplace(), arguments.duration("--patience")));
  const auto tls =
      is_cluster_folder(arguments) ? strongest_tls(arguments.text("DIR")) : backup_tls(arguments);
  AHEAD_TRY(tls);
  return client::DirectLink::connect(*tls, *servers, *patience, volume);
}

Result<std::unique_ptr<client::DirectLink>> reach_volume(const Arguments& arguments) {
  auto servers = reach_as_administrator(arguments);
  AHEAD_TRY(servers);
  const auto volume = volume_at(arguments, **servers, arguments.text("PATH"));
  AHEAD_TRY(volume);
  if (volume->id == VolumeId::root) return servers;
  auto own = reach_as_administrator(arguments, volume->id);
  if (own && is_cluster_folder(arguments) && !(*own)->welcome().root.is_folder())
    return Error{ENOENT, "/" + volume->path + " is " + kVolumeIsLost};
  return own;
}

}  // namespace ahead::tools

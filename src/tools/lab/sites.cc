#include "tools/lab/sites.h"

#include "base/durable.h"
#include "base/log.h"
#include "tools/control/standby.h"
#include "tools/lab/link_emulator.h"
#include "tools/lab/servers.h"

namespace ahead::tools::lab {
namespace {

using namespace std::chrono_literals;

// One that has served keeps its data, and must first have heard of the promotion.
Status retire_server(const Lab& site, int server) {
  const std::string folder = site.server_folder(server);
  const auto has = [&](const char* name) { return ::access((folder + name).c_str(), F_OK) == 0; };
  const Part part = site.server(server);
  part.kill();
  if (!has("/data/volumes/table")) {
    AHEAD_TRY(remove_tree(folder + "/data"));
  } else if (!has("/data/superseded")) {
    AHEAD_TRY(part.start({"ahead-server", "--config", folder + "/server.toml"}));
    const Status heard =
        part.await("hear of the promotion", 100s, [&] { return has("/data/superseded"); });
    if (!has("/data/superseded")) return heard;
    part.kill();
  }
  AHEAD_TRY(remove_tree(folder + "/credentials"));
  return make_folder(folder + "/data");
}

Status create_group(Lab& site, int group, const std::vector<std::string>& main,
                    const std::vector<std::string>& settings) {
  const int before = (group - 1) * site.group_size();
  std::vector<std::string> servers, peers;
  for (int server = before + 1; server <= before + site.group_size(); server++) {
    servers.push_back(site.client_address(server));
    peers.push_back(concat(site.host(server), ":", kPeerPort));
  }
  const auto added = NewStandbyGroup::enlist(arguments_for(site), group, servers);
  AHEAD_TRY(added);
  site.numbers_before = static_cast<int>(added->entry().numbers.front()) - 1 - before;
  for (size_t i = 0; i < servers.size(); i++) {
    const int server = before + 1 + static_cast<int>(i);
    const std::string folder = site.server_folder(server);
    AHEAD_TRY(retire_server(site, server));
    AHEAD_TRY(added->write_credentials(i, folder + "/credentials"));
    std::vector<std::string> lines = common_settings(site, server, settings);
    std::ranges::copy(added->settings(i, main, peers), std::back_inserter(lines));
    lines.emplace_back("standby.discover_servers = false");
    AHEAD_TRY(write_toml(folder + "/server.toml", lines));
    // Commands look for it in the folder of the site that it will be.
    const std::string name = concat(added->site_folder(), "/server-", server);
    if (added->site_folder() != site.folder && ::symlink(folder.c_str(), name.c_str()) != 0 &&
        errno != EEXIST)
      return system_error(name);
  }
  return {};
}

Status await_first_cut(const Lab& site) {
  const auto serving = serving_site(site.top());
  AHEAD_TRY(serving);
  auto survey = SiteSurvey::of(arguments_for(site), *serving + 1);
  AHEAD_TRY(survey);
  return site.server(1).await("get a complete cut", 100s, [&] {
    survey->ask(server::cluster::AskSite{}, 1s);
    return std::ranges::all_of(survey->servers, [](const SiteSurvey::Server& server) {
      return server.status && server.status->complete && server.status->trouble.empty() &&
             std::ranges::all_of(server.status->mirrors,
                                 &server::cluster::MirrorStatus::holds_complete_cut);
    });
  });
}

}  // namespace

Status start_as_standby(const Lab& lab, Lab site, const std::vector<std::string>& settings) {
  const auto link = change_link(lab, {kLinkBetweenSites});
  AHEAD_TRY(link);
  const auto first = link->entrances.begin() + (site.is_second_site ? 0 : lab.servers);
  site.peers_relayed = false;
  AHEAD_TRY(make_folder(site.folder));
  for (int group = 1; group <= site.groups; group++)
    AHEAD_TRY(create_group(site, group, {first, first + lab.servers}, settings));
  AHEAD_TRY(site.save());
  AHEAD_TRY(act_on_servers(site, *choose_servers(site, "all"), "start"));
  return await_first_cut(site);
}

Result<Lab> serving_site_of(const Lab& lab) {
  const auto site = serving_site(lab.folder);
  AHEAD_TRY(site);
  return *site % 2 == 0 ? lab : Lab::open(lab.second_site().folder);
}

Status act_on_site(const Lab& lab, const std::string& name, const std::string& which,
                   const std::string& action, const std::vector<std::string>& settings) {
  if (!lab.has_second_site)
    return Error{EINVAL, "this needs a lab that was started with --standby-rtt"};
  if (name != "main" && name != "standby")
    return Error{EINVAL, "'" + name + "' is not main or standby"};
  if (action == "cut" || action == "heal") {
    AHEAD_TRY(change_link(
        lab, {.name = kLinkBetweenSites, .cut_up = action == "cut", .cut_down = action == "cut"}));
    return {};
  }
  const auto site = name == "main" ? lab : Lab::open(lab.second_site().folder);
  AHEAD_TRY(site);
  const auto servers = choose_servers(*site, which);
  AHEAD_TRY(servers);
  if (action != "follow") return act_on_servers(*site, *servers, action);
  const auto serving = serving_site_of(lab);
  AHEAD_TRY(serving);
  if (serving->folder == site->folder) return Error{EINVAL, "that site serves"};
  return start_as_standby(lab, *site, settings);
}

}  // namespace ahead::tools::lab

#include "tools/lab/servers.h"

#include <algorithm>

#include "base/clock.h"
#include "base/durable.h"
#include "base/log.h"
#include "server/cluster/peers/caller.h"
#include "server/cluster/peers/config.h"
#include "tools/control/standby.h"

namespace ahead::tools::lab {
namespace {

using namespace std::chrono_literals;

constexpr auto kStartPatience = 100s, kElectionPatience = 10s;

Status create_server(const Lab& lab, int server, const Authority& authority,
                     const std::vector<std::string>& settings) {
  const std::string folder = lab.server_folder(server);
  const auto credentials =
      authority.issue_server(server, {lab.host(server), lab.peer_host(server)});
  AHEAD_TRY(credentials);
  AHEAD_TRY(credentials->save(folder + "/credentials"));
  AHEAD_TRY(make_folder(folder + "/data"));
  const std::string address = lab.client_address(server);
  AHEAD_TRY(make_folder(lab.path("addresses")));
  AHEAD_TRY(replace_file(lab.path(concat("addresses/", server)), address));

  std::vector<std::string> lines = common_settings(lab, server, settings);
  const int group = lab.group_of(server);
  if (group > 1) {
    std::vector<std::string> known;
    for (int other = 1; other <= lab.servers; other++) {
      if (lab.group_of(other) == 1 || lab.group_of(other) == group)
        known.push_back(lab.client_address(other));
    }
    lines.push_back(concat("group = ", group));
    lines.push_back("known_servers = " + toml_list(known));
  }
  if (lab.group_size() > 1) {
    std::vector<std::string> peers;
    for (int peer = 1; peer <= group * lab.group_size(); peer++) {
      peers.push_back(lab.group_of(peer) == group ? concat(lab.peer_host(peer), ":", kPeerPort)
                                                  : server::cluster::kInAnotherGroup);
    }
    lines.push_back(concat("cluster.id = ", server));
    lines.push_back("cluster.servers = " + toml_list(peers));
    if (lab.peers_relayed) lines.push_back("cluster.bind = '" + lab.host(server) + "'");
  }
  AHEAD_TRY(replace_file(folder + "/data/" + server::cluster::kFoundFile, ""));
  return write_toml(folder + "/server.toml", lines);
}

// What each server of a group says of itself. Those that are down or paused are not asked.
Result<std::vector<server::cluster::Report>> survey(const Lab& lab, int group,
                                                    server::cluster::Caller& caller) {
  std::vector<std::string> addresses;
  for (int server = 1; server <= lab.servers; server++) {
    if (lab.group_of(server) == group && lab.server(server).is_running() &&
        !lab.server(server).is_paused()) {
      addresses.push_back(concat(lab.host(server), ":", kPeerPort));
    }
  }
  std::vector<server::cluster::Report> reports;
  for (const auto& report : caller.reports(addresses, 1s)) {
    AHEAD_TRY(report);
    reports.push_back(*report);
  }
  return reports;
}

Result<std::shared_ptr<Tls>> peer_tls(const Lab& lab) {
  const auto authority = Authority::load(lab.top() + "/authority");
  AHEAD_TRY(authority);
  const auto credentials = authority->issue_administrator();
  AHEAD_TRY(credentials);
  return Tls::create(*credentials);
}

bool is_settled(const std::vector<server::cluster::Report>& reports,
                server::cluster::ServerId server, bool late) {
  const auto own = std::ranges::find(reports, server, &server::cluster::Report::id);
  if (own == reports.end()) return false;
  if (own->votes && own->store_open && own->sequencer) return true;
  const bool needs_operator = own->trouble.find(server::cluster::kVouchFile) != std::string::npos;
  if (needs_operator && reports.size() < own->membership.members.size()) return true;
  // A server whose disk is in doubt can only be taken in by a majority of the others.
  const size_t able = std::ranges::count_if(reports, [&](const server::cluster::Report& report) {
    return (report.trusted || report.founding) && own->membership.votes(report.id);
  });
  const bool stuck = late && std::ranges::none_of(reports, &server::cluster::Report::votes);
  return (able < own->membership.majority() || stuck) && !own->trouble.empty();
}

bool is_standing_by(const Lab& lab, int server) {
  const std::string credentials = lab.server_folder(server) + "/credentials";
  return ::access((credentials + "/follower").c_str(), F_OK) == 0 &&
         ::access((credentials + "/promoted").c_str(), F_OK) != 0;
}

// After `late`, a cluster in which nobody votes is taken to be waiting for some other server.
Status await_ready(const Lab& lab, int server, Clock::time_point late) {
  const Part part = lab.server(server);
  if (is_standing_by(lab, server)) {
    return part.await("stand by", kStartPatience, [&] {
      return part.log_since_start().find("standing by") != std::string::npos ||
             !is_standing_by(lab, server);
    });
  }
  if (lab.group_size() == 1) {
    return part.await("become ready", kStartPatience,
                      [&] { return part.log_since_start().find("ready: ") != std::string::npos; });
  }
  const auto tls = peer_tls(lab);
  AHEAD_TRY(tls);
  server::cluster::Caller caller(*tls);
  return part.await("get its vote", kStartPatience, [&] {
    const auto reports = survey(lab, lab.group_of(server), caller);
    return reports && is_settled(*reports, lab.numbers_before + server, Clock::now() > late);
  });
}

Result<int> find_leader(const Lab& lab) {
  if (lab.group_size() == 1) return 1;
  const auto tls = peer_tls(lab);
  AHEAD_TRY(tls);
  server::cluster::Caller caller(*tls);
  const auto deadline = Clock::now() + kElectionPatience;
  for (; Clock::now() < deadline; std::this_thread::sleep_for(20ms)) {
    const auto reports = survey(lab, 1, caller);
    if (!reports) continue;
    const auto newest =
        std::ranges::max_element(*reports, {}, [](const server::cluster::Report& report) {
          return std::pair(report.epoch, report.leading);
        });
    if (newest != reports->end() && newest->leading)
      return static_cast<int>(newest->id) - lab.numbers_before;
  }
  return Error{EAGAIN, "no server leads"};
}

Result<int> find_leader_of(const Lab& lab, const std::string& path) {
  for (const auto end = Clock::now() + kElectionPatience; Clock::now() < end;
       std::this_thread::sleep_for(20ms)) {
    const auto volumes = VolumeSurvey::take(arguments_for(lab), false);
    AHEAD_TRY(volumes);
    const auto volume = volume_at(volumes->table, path);
    AHEAD_TRY(volume);
    for (int server = 1; server <= lab.servers; server++) {
      if (volumes->rows[size_t(volume->id)].sequencer == lab.client_address(server)) return server;
    }
  }
  return Error{EAGAIN, "no server leads"};
}

Status start(const Lab& lab, const std::vector<int>& servers) {
  for (const int server : servers) {
    if (lab.server(server).is_running()) continue;
    const std::string config = lab.server_folder(server) + "/server.toml";
    AHEAD_TRY(lab.server(server).start({"ahead-server", "--config", config}));
  }
  const auto late = Clock::now() + kElectionPatience;
  for (const int server : servers) {
    if (lab.server(server).is_paused()) continue;
    const Status ready = await_ready(lab, server, late);
    // A server of a site that has been superseded has done all that it should.
    const std::string log = ready ? "" : lab.server(server).log_since_start();
    if (log.find("the standby has been promoted") == std::string::npos) AHEAD_TRY(ready);
  }
  return {};
}

Status wipe(const Lab& lab, int server) {
  lab.server(server).kill();
  const std::string data = lab.server_folder(server) + "/data/";
  const auto names = list_folder(data);  // the folder itself may be a test's mount point
  AHEAD_TRY(names);
  for (const std::string& name : *names) AHEAD_TRY(remove_tree(data + name));
  return {};
}

}  // namespace

std::vector<std::string> common_settings(const Lab& lab, int server,
                                         const std::vector<std::string>& settings) {
  std::vector<std::string> lines = {
      concat("listen = '", lab.client_address(server), "'"),
      concat("metrics = '", lab.host(server), ":", kMetricsPort, "'"),
      "data = 'data'",
      "credentials = 'credentials'",
  };
  lines.insert(lines.end(), settings.begin(), settings.end());
  return lines;
}

Arguments arguments_for(const Lab& lab) {
  return Arguments({{"DIR", {lab.top()}}, {"--patience", {"30s"}}});
}

Status create_servers(const Lab& lab, const Authority& authority,
                      const std::vector<std::string>& settings) {
  for (int server = 1; server <= lab.servers; server++) {
    AHEAD_TRY(create_server(lab, server, authority, settings));
  }
  return {};
}

Status announce_groups(const Lab& lab) {
  if (lab.groups == 1) return {};
  auto link = reach_as_administrator(arguments_for(lab));
  AHEAD_TRY(link);
  AHEAD_TRY(change_volume_table(arguments_for(lab), **link, [&](VolumeTable& table) {
    table.groups.clear();
    for (int server = 1; server <= lab.servers; server++) {
      table.last_group = lab.group_of(server);
      if (!table.find_group(table.last_group)) table.groups.push_back({table.last_group});
      table.groups.back().servers.push_back(lab.client_address(server));
    }
    return Status();
  }));
  // Or a server that is stopped at once would know of the other groups only by chance.
  for (int server = 1; server <= lab.servers; server++) {
    const std::string table = lab.server_folder(server) + "/data/volumes/table";
    AHEAD_TRY(lab.server(server).await("save the table of volumes", kStartPatience,
                                       [&] { return bool(read_file(table)); }));
  }
  return {};
}

Result<std::vector<int>> choose_servers(const Lab& lab, const std::string& which) {
  if (which == "leader" || which.starts_with("leader:")) {
    const auto leader = which == "leader" ? find_leader(lab)
                                          : find_leader_of(lab, which.substr(which.find(':') + 1));
    AHEAD_TRY(leader);
    return std::vector{*leader};
  }
  std::vector<int> chosen;
  ptrdiff_t named = 0;
  for (int server = 1; server <= lab.servers; server++) {
    const bool listed = ("," + which + ",").find(concat(",", server, ",")) != std::string::npos;
    named += listed;
    if (listed || which == "all") chosen.push_back(server);
  }
  if (which == "all" || named == 1 + std::ranges::count(which, ',')) return chosen;
  return Error{EINVAL, concat("'", which, "' is not all, leader, or from 1 to ", lab.servers)};
}

Status act_on_servers(const Lab& lab, const std::vector<int>& servers, const std::string& action) {
  if (action == "start") return start(lab, servers);
  for (const int server : servers) {
    AHEAD_TRY(action == "wipe" ? wipe(lab, server) : lab.server(server).act(action));
  }
  return {};
}

void kill_servers(const Lab& lab) {
  for (int server = 1; server <= lab.servers; server++) lab.server(server).kill();
  if (lab.has_second_site) kill_servers(lab.second_site());
}

}  // namespace ahead::tools::lab

#include "tools/control/standby.h"

#include <numeric>
#include <random>

#include "base/durable.h"
#include "base/log.h"
#include "server/cluster/peers/config.h"
#include "tools/control/roster.h"
#include "wire/trust/register.h"

namespace ahead::tools {
namespace {

constexpr std::chrono::days kFollowerLifetime(3650);

uint64_t random_identity() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(1, INT64_MAX)(random);
}

Status add_group(VolumeTable& table, GroupEntry& added, ServerId first) {
  if (!table.find_group(added.id))
    return Error{ENOENT, concat("there is no group ", added.id, ": see `ahead group list`")};
  if (table.site() == kLastSite) return Error{ERANGE, "the share cannot be promoted any more"};
  if (!table.sites) table.sites = {.share = random_identity()};
  std::vector<GroupEntry>& standby = table.sites->standby;
  for (const GroupEntry& group : standby) {
    if (group.id == added.id && group.servers == added.servers) return added = group, Status();
    if (group.id == added.id)
      return Error{EEXIST, concat("the standby has other servers for group ", group.id)};
    first = std::max(first, group.numbers.back() + 1);
  }
  if (standby.empty() && added.id != kFirstGroup)
    return Error{EINVAL, "give the standby its servers for group 1 first"};
  for (const auto* groups : {&table.groups, &standby}) {
    for (const GroupEntry& group : *groups) {
      const auto taken = std::ranges::find_first_of(added.servers, group.servers);
      if (taken != added.servers.end()) return Error{EEXIST, *taken + " is in use already"};
    }
  }
  added.identity = random_identity();
  added.numbers.resize(added.servers.size());
  std::iota(added.numbers.begin(), added.numbers.end(), first);
  standby.push_back(added);
  return {};
}

}  // namespace

std::string toml_list(const std::vector<std::string>& items) {
  std::string text;
  for (const std::string& item : items) text += concat(text.empty() ? "'" : ", '", item, "'");
  return "[" + text + "]";
}

Result<NewStandbyGroup> NewStandbyGroup::enlist(const Arguments& arguments, GroupId group,
                                                const std::vector<std::string>& servers) {
  auto link = reach_as_administrator(arguments);
  // A new cluster takes a moment to reach the version that its servers have in common.
  for (int tries = 0; link && (*link)->welcome().version < kStandbyVersion && tries < 50; tries++) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    link = reach_as_administrator(arguments);
  }
  AHEAD_TRY(link);
  if ((*link)->welcome().version < kStandbyVersion)
    return Error{EPROTO, "that needs every server to be upgraded: see `ahead cluster status`"};
  const auto roster = Roster::take(arguments, **link);
  AHEAD_TRY(roster);
  const auto first = roster->first_unused();
  AHEAD_TRY(first);
  NewStandbyGroup made;
  const auto change = [&](VolumeTable& table) {
    roster->write_into(table);
    return add_group(table, made.entry_ = {group, servers}, *first);
  };
  AHEAD_TRY(assign(made.table_, change_volume_table(arguments, **link, change)));
  made.authority_ = authority_of(arguments);
  made.site_folder_ = folder_of_site(arguments.text("DIR"), made.table_.site() + 1);
  return made;
}

std::vector<std::string> NewStandbyGroup::main_servers() const {
  std::vector<std::string> all;
  for (const GroupEntry& group : table_.groups)
    std::ranges::copy(group.servers, std::back_inserter(all));
  return all;
}

std::vector<std::string> NewStandbyGroup::settings(size_t index,
                                                   const std::vector<std::string>& main,
                                                   const std::vector<std::string>& peers) const {
  const ServerId id = entry_.numbers.at(index);
  std::vector<std::string> lines = {concat("standby.id = ", id),
                                    "standby.main = " + toml_list(main)};
  const std::vector<GroupEntry>& standby = table_.sites->standby;
  if (entry_.id != kFirstGroup) {
    std::vector<std::string> known = standby.front().servers;
    std::ranges::copy(entry_.servers, std::back_inserter(known));
    lines.push_back(concat("group = ", entry_.id));
    lines.push_back(concat("group_identity = ", entry_.identity));
    lines.push_back("known_servers = " + toml_list(known));
  }
  if (peers.size() == 1) return lines;
  // It reads these only once it is promoted. The main site's servers then count as removed.
  std::vector<std::string> servers(entry_.numbers.front() - 1);
  for (const GroupEntry& group : standby) {
    for (const ServerId other : group.numbers) {
      if (other <= servers.size()) servers[other - 1] = server::cluster::kInAnotherGroup;
    }
  }
  std::ranges::copy(peers, std::back_inserter(servers));
  lines.push_back(concat("cluster.id = ", id));
  lines.push_back("cluster.servers = " + toml_list(servers));
  return lines;
}

Status NewStandbyGroup::write_credentials(size_t index, const std::string& folder) const {
  const ServerId id = entry_.numbers.at(index);
  const auto authority = Authority::load(authority_);
  AHEAD_TRY(authority);
  const auto listener = authority->issue_listener(id);
  AHEAD_TRY(listener);
  AHEAD_TRY(listener->save(folder));
  const Grant reads{.user = kNobody, .backs_up = true, .follows = true};
  const auto follower =
      issue_and_register(authority_, name_of_follower(id), reads, kFollowerLifetime);
  AHEAD_TRY(follower);
  AHEAD_TRY(follower->save(folder + "/follower"));
  AHEAD_TRY(make_folder(site_folder_ + "/addresses"));
  return replace_file(concat(site_folder_, "/addresses/", id), entry_.servers[index]);
}

Status remove_standby(const Arguments& arguments) {
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto table = read_volume_table(arguments, **link);
  AHEAD_TRY(table);
  const std::string folder = folder_of_site(arguments.text("DIR"), table->site() + 1);
  if (!table->has_standby() && ::access((folder + "/addresses").c_str(), F_OK) != 0)
    return Error{ENOENT, "the share has no standby"};
  std::vector<Revoke> orders;
  for (const GroupEntry& group : table->sites.value_or(Sites{}).standby) {
    for (const ServerId id : group.numbers) {
      const auto generation = read_generation(authority_of(arguments), name_of_follower(id));
      AHEAD_TRY(generation);
      orders.push_back(
          {.name = name_of_follower(id), .generation = generation_after(*generation, 0)});
      AHEAD_TRY((*link)->ask(orders.back()));
      AHEAD_TRY(
          raise_generation(authority_of(arguments), orders.back().name, orders.back().generation));
    }
  }
  AHEAD_TRY(revoke_in_table(arguments, **link, orders));
  AHEAD_TRY(change_volume_table(arguments, **link, [](VolumeTable& now) {
    if (now.sites) now.sites->standby.clear();
    return Status();
  }));
  return remove_tree(folder + "/addresses");
}

Result<SiteSurvey> SiteSurvey::of(const Arguments& arguments, SiteNumber site) {
  const auto tls = administrator_tls(authority_of(arguments));
  AHEAD_TRY(tls);
  SiteSurvey survey{.caller = std::make_shared<server::cluster::Caller>(*tls)};
  const auto listed = addresses_in(folder_of_site(arguments.text("DIR"), site));
  if (!listed && listed.error().code == ENOENT) return survey;
  AHEAD_TRY(listed);
  for (const auto& [number, address] : *listed) survey.servers.push_back({number, address});
  return survey;
}

std::optional<SiteCut> SiteSurvey::complete() const {
  std::optional<SiteCut> newest;
  for (const Server& server : servers) {
    if (server.status && server.status->complete && server.status->complete->is_after(newest))
      newest = server.status->complete;
  }
  return newest;
}

const SiteSurvey::Server* SiteSurvey::find(const std::string& address) const {
  const auto found = std::ranges::find(servers, address, &Server::address);
  return found == servers.end() ? nullptr : &*found;
}

GroupId SiteSurvey::silent_group(const std::vector<GroupEntry>& groups) const {
  for (const GroupEntry& group : groups) {
    const auto heard =
        std::ranges::count_if(group.servers, std::bind_front(&SiteSurvey::answers, this));
    if (heard <= std::ssize(group.servers) / 2) return group.id;
  }
  return 0;
}

}  // namespace ahead::tools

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

ServerId first_after(const std::vector<GroupEntry>& standby, ServerId first) {
  for (const GroupEntry& group : standby)
    first = std::max(first, std::ranges::max(group.numbers) + 1);
  return first;
}

Status check_are_unused(const VolumeTable& table, const std::vector<std::string>& servers) {
  for (const auto* groups : {&table.groups, &table.sites->standby}) {
    for (const GroupEntry& group : *groups) {
      const auto taken = std::ranges::find_first_of(servers, group.servers);
      if (taken != servers.end()) return Error{EEXIST, *taken + " is in use already"};
    }
  }
  return {};
}

Status revoke_followers(const Arguments& arguments, client::DirectLink& root,
                        const std::vector<ServerId>& ids) {
  std::vector<Revoke> orders;
  for (const ServerId id : ids) {
    const auto generation = read_generation(authority_of(arguments), name_of_follower(id));
    AHEAD_TRY(generation);
    orders.push_back(
        {.name = name_of_follower(id), .generation = generation_after(*generation, 0)});
    AHEAD_TRY(root.ask(orders.back()));
    AHEAD_TRY(
        raise_generation(authority_of(arguments), orders.back().name, orders.back().generation));
  }
  AHEAD_TRY(revoke_in_table(arguments, root, orders));
  return {};
}

Status add_group(VolumeTable& table, GroupEntry& added, ServerId first) {
  if (!table.find_group(added.id))
    return Error{ENOENT, concat("there is no group ", added.id, ": see `ahead group list`")};
  if (table.site() == kLastSite) return Error{ERANGE, "the share cannot be promoted any more"};
  std::vector<GroupEntry>& standby = sites_of(table).standby;
  for (const GroupEntry& group : standby) {
    if (group.id == added.id && group.servers == added.servers) return added = group, Status();
    if (group.id == added.id)
      return Error{EEXIST, concat("the standby has other servers for group ", group.id)};
  }
  if (standby.empty() && added.id != kFirstGroup)
    return Error{EINVAL, "give the standby its servers for group 1 first"};
  AHEAD_TRY(check_are_unused(table, added.servers));
  added.identity = random_identity();
  added.numbers.resize(added.servers.size());
  std::iota(added.numbers.begin(), added.numbers.end(), first_after(standby, first));
  standby.push_back(added);
  return {};
}

Status replace_server(VolumeTable& table, ServerId number, const std::string& address,
                      GroupEntry& changed, ServerId first) {
  if (!table.has_standby()) return Error{ENOENT, "the share has no standby"};
  std::vector<GroupEntry>& standby = table.sites->standby;
  for (GroupEntry& group : standby) {
    const auto at = std::ranges::find(group.numbers, number);
    if (at == group.numbers.end()) continue;
    std::string& own = group.servers[at - group.numbers.begin()];
    if (own == address)
      return Error{EEXIST, "at the same address, just start that server on an empty disk"};
    AHEAD_TRY(check_are_unused(table, {address}));
    own = address;
    *at = first_after(standby, first);
    return changed = group, Status();
  }
  // An earlier try has got that far.
  for (const GroupEntry& group : standby) {
    const auto at = std::ranges::find(group.servers, address);
    if (at != group.servers.end() && group.numbers[at - group.servers.begin()] > number &&
        std::ranges::count(table.revocations, name_of_follower(number), &Revoke::name) > 0)
      return changed = group, Status();
  }
  return Error{ENOENT,
               concat("the standby has no server ", number, ": see `ahead standby status`")};
}

}  // namespace

bool has_server(const std::vector<GroupEntry>& groups, uint32_t number) {
  return std::ranges::any_of(groups, [=](const GroupEntry& group) {
    return std::ranges::count(group.numbers, number) > 0;
  });
}

std::string toml_list(const std::vector<std::string>& items) {
  std::string text;
  for (const std::string& item : items) text += concat(text.empty() ? "'" : ", '", item, "'");
  return "[" + text + "]";
}

uint64_t random_identity() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(1, INT64_MAX)(random);
}

Sites& sites_of(VolumeTable& table) {
  if (!table.sites) table.sites = {.share = random_identity()};
  return *table.sites;
}

Result<std::unique_ptr<client::DirectLink>> reach_for_sites(const Arguments& arguments) {
  auto link = reach_as_administrator(arguments);
  // A new cluster takes a moment to reach the version that its servers have in common.
  for (int tries = 0; link && (*link)->welcome().version < kStandbyVersion && tries < 50; tries++) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    link = reach_as_administrator(arguments);
  }
  AHEAD_TRY(link);
  if ((*link)->welcome().version < kStandbyVersion)
    return Error{EPROTO, "that needs every server to be upgraded: see `ahead cluster status`"};
  return link;
}

Result<server::cluster::PromoteStandby> draft_order(const Authority& authority, const SiteCut& cut,
                                                    bool is_whole) {
  server::cluster::PromoteStandby order{.promotion = {.site = cut.site + 1,
                                                      .cut_at = cut.taken_at,
                                                      .promoted_at = wall_time().count(),
                                                      .is_whole = is_whole},
                                        .cut = cut,
                                        .term = TermId{random_identity() << 1 | 1}};
  AHEAD_TRY(assign(order.promotion.writ, authority.issue_writ(cut.share, cut.site + 1)));
  for (const server::cluster::PlacedVolume& volume : cut.volumes)
    order.promotion.points.push_back({volume.id, volume.point});
  return order;
}

Result<NewStandbyGroup> NewStandbyGroup::enlist(const Arguments& arguments, GroupId group,
                                                const std::vector<std::string>& servers) {
  return after(arguments, [&](VolumeTable& table, GroupEntry& entry, ServerId first) {
    return add_group(table, entry = {group, servers}, first);
  });
}

// Its credentials go first, so that no try which is broken off can leave them good.
Result<NewStandbyGroup> NewStandbyGroup::replace(const Arguments& arguments, uint32_t number,
                                                 const std::string& address) {
  const auto change = [&](VolumeTable& table, GroupEntry& entry, ServerId first) {
    return replace_server(table, number, address, entry, first);
  };
  const auto link = reach_for_sites(arguments);
  AHEAD_TRY(link);
  auto trial = read_volume_table(arguments, **link);
  AHEAD_TRY(trial);
  GroupEntry unused;
  AHEAD_TRY(change(*trial, unused, 0));
  AHEAD_TRY(revoke_followers(arguments, **link, {number}));
  return after(arguments, change);
}

Result<NewStandbyGroup> NewStandbyGroup::after(const Arguments& arguments, const Change& change) {
  const auto link = reach_for_sites(arguments);
  AHEAD_TRY(link);
  const auto roster = Roster::take(arguments, **link);
  AHEAD_TRY(roster);
  const auto first = roster->first_unused();
  AHEAD_TRY(first);
  NewStandbyGroup made;
  const auto write = [&](VolumeTable& table) {
    roster->write_into(table);
    return change(table, made.entry_, *first);
  };
  AHEAD_TRY(assign(made.table_, change_volume_table(arguments, **link, write)));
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
  std::vector<std::string> servers(std::ranges::max(entry_.numbers));
  for (const GroupEntry& group : standby) {
    for (const ServerId other : group.numbers) {
      if (other <= servers.size()) servers[other - 1] = server::cluster::kInAnotherGroup;
    }
  }
  for (size_t i = 0; i < peers.size(); i++) servers[entry_.numbers.at(i) - 1] = peers[i];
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
  const Sites sites = table->sites.value_or(Sites{});
  if (sites.standby.empty() && !sites.awaits_former_site &&
      ::access((folder + "/addresses").c_str(), F_OK) != 0)
    return Error{ENOENT, "the share has no standby"};
  std::vector<ServerId> ids;
  for (const GroupEntry& group : sites.standby)
    std::ranges::copy(group.numbers, std::back_inserter(ids));
  AHEAD_TRY(revoke_followers(arguments, **link, ids));
  AHEAD_TRY(change_volume_table(arguments, **link, [](VolumeTable& now) {
    if (now.sites) now.sites->standby.clear(), now.sites->awaits_former_site = false;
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

Status SiteSurvey::check_all_answer() const {
  for (const Server& server : servers) {
    if (!server.status)
      return Error{EAGAIN, concat("server ", server.number, ": ", server.status.error().message)};
  }
  return {};
}

void SiteSurvey::forget_replaced() {
  const std::optional<SiteCut> cut = complete();
  if (!cut) return;
  std::erase_if(servers, [&](const Server& server) {
    return server.number < first_after(cut->standby, 0) && !has_server(cut->standby, server.number);
  });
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

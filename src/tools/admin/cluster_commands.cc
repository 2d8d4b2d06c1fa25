// `ahead cluster ...` and `ahead group ...`. They work on the folder that `init` makes:
//
//   authority/   the keys that issue credentials; no server needs them
//   addresses/N  where clients reach each server, for `ahead user`
//   server-N/    server.toml, credentials/ and data/, to be copied to that server's machine
#include <iomanip>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/durable.h"
#include "base/log.h"
#include "base/units.h"
#include "server/cluster/peers/config.h"
#include "tools/admin/cluster_folder.h"
#include "tools/admin/commands.h"
#include "tools/admin/survey.h"
#include "tools/admin/volumes.h"
#include "wire/trust/authority.h"

namespace ahead::tools {
namespace {

using namespace server::cluster;
using server::Position;

constexpr uint16_t kDefaultClientPort = 7440;
constexpr std::string_view kHowToStart =
    "There, run `chown -R aheadfs: /var/lib/aheadfs` and `systemctl enable --now ahead-server`.\n"
    "Or keep the folder anywhere, and run `ahead server --config server.toml` in it.\n";

// From "host" or "host:port", with the port for clients. The one for peers comes next.
Result<std::string> peer_address_for(const std::string& word) {
  const bool has_port = word.find(':') != word.npos && !word.ends_with(']');
  auto address = Address::parse(has_port ? word : concat(word, ":", kDefaultClientPort));
  if (address && address->port++ && is_peer_address(address->text()) &&
      word.find_first_of("'\"/, \n") == word.npos) {
    return address->text();
  }
  return Error{EINVAL, "'" + word + "' is not HOST or HOST:PORT"};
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

std::string client_address_for(const std::string& peer_address) {
  Address address = *Address::parse(peer_address);
  address.port--;
  return address.text();
}

// The lines of a server.toml that put it in a group other than the first.
std::string group_settings(const VolumeTable& table, GroupId group) {
  if (group == kFirstGroup) return "";
  std::string text = concat("group = ", group, "\nknown_servers = [\n");
  for (const GroupEntry& one : table.groups) {
    if (one.id != kFirstGroup && one.id != group) continue;
    for (const std::string& server : one.servers) text += "  '" + server + "',\n";
  }
  return text + "]\n";
}

// `addresses` is as in ClusterConfig::servers. A server that is the only one that its group has
// ever had stands alone, and has no use for etcd.
Status write_server(const std::string& cluster, const Authority& authority, ServerId id,
                    const std::vector<std::string>& addresses, const std::string& settings = "") {
  const std::string folder = concat(cluster, "/server-", id);
  Address address = *Address::parse(addresses[id - 1]);
  const auto credentials = authority.issue_server(id, {address.host});
  AHEAD_TRY(credentials);
  AHEAD_TRY(make_folder(folder + "/data"));
  AHEAD_TRY(credentials->save(folder + "/credentials"));

  address.port--;
  AHEAD_TRY(make_folder(cluster + "/addresses"));
  AHEAD_TRY(replace_file(concat(cluster, "/addresses/", id), address.text()));
  std::string text =
      concat("listen = '", listening(address).text(), "'\n", "data = 'data'\n",
             "credentials = 'credentials'\nroot_owner = 0\nroot_group = 0\n", settings);
  if (addresses.size() > 1 + size_t(std::ranges::count(addresses, kInAnotherGroup))) {
    text += concat("\n[cluster]\nid = ", id, "\nservers = [\n");
    for (const std::string& server : addresses) text += "  '" + server + "',\n";
    text += "]\n";
  }
  return replace_file(folder + "/server.toml", text);
}

void say_where_to_copy(const std::string& cluster, ServerId id,
                       const std::vector<std::string>& addresses) {
  std::cout << "Copy what is in " << cluster << "/server-" << id << " to "
            << Address::parse(addresses[id - 1])->host << ":/var/lib/aheadfs.\n";
}

Status init(const Arguments& arguments) {
  const std::string folder = arguments.text("DIR");
  const auto given = peer_addresses_for(arguments.list("HOST"));
  AHEAD_TRY(given);
  const std::vector<std::string>& addresses = *given;
  AHEAD_TRY(make_whole_folder(folder, [&](const std::string& draft) -> Status {
    const Authority authority = Authority::create();
    AHEAD_TRY(authority.save(draft + "/authority"));
    for (ServerId id = 1; id <= addresses.size(); id++) {
      AHEAD_TRY(write_server(draft, authority, id, addresses));
      if (addresses.size() == 1) break;
      AHEAD_TRY(replace_file(concat(draft, "/server-", id, "/data/", kFoundFile), ""));
    }
    return {};
  }));
  for (ServerId id = 1; id <= addresses.size(); id++) say_where_to_copy(folder, id, addresses);
  std::cout << kHowToStart << "Keep " << folder << "/authority safe: it issues every credential.\n";
  return {};
}

std::string state_of(const Report* report, Position head) {
  if (!report) return "down";
  if (!report->trouble.empty()) return "waiting: " + report->trouble;
  if (!report->store_open) return "copying a store";
  if (!report->votes) return "waiting: it does not vote yet";
  return concat(report->leading ? "sequencer" : "follower", report->holds(head) ? "" : "; behind",
                report->full ? "; disk nearly full" : "");
}

// A server that votes may still be copying a store, or far behind. It is no spare until it could
// take over, and an operator who upgrades one server at a time waits for just that.
bool could_take_over(const Report* report, Position head) {
  return report && report->votes && report->holds(head);
}

void say_versions(const Survey& survey, const Report& sequencer) {
  FormatVersion newest = 0;
  for (const Member& member : survey.membership().members) {
    if (const Report* report = survey.find(member.id))
      newest = std::max(newest, report->newest_version);
  }
  if (sequencer.cluster_version == 0) return;  // it has only just started
  std::cout << "The cluster is at version " << sequencer.cluster_version;
  if (newest > sequencer.cluster_version) {
    std::cout << ", and moves to " << newest << " once every server is upgraded and up";
  }
  std::cout << ".\n";
}

Status status_of_group(const Arguments& arguments, GroupId group) {
  auto survey = Survey::take(arguments.text("DIR"), group);
  AHEAD_TRY(survey);
  const auto head = survey->let_followers_reach_head();
  AHEAD_TRY(head);
  const auto row = [](const auto& id, const auto& address, const auto& applied, const auto& state) {
    std::cout << std::left << std::setw(7) << id << ' ' << std::setw(24) << address << ' '
              << std::setw(12) << applied << ' ' << state << '\n';
  };
  row("server", "address", "applied", "state");
  size_t voting = 0, current = 0;
  const Report* sequencer = nullptr;
  const bool mixed = survey->has_mixed_versions();
  for (const Member& member : survey->membership().members) {
    const Report* report = survey->find(member.id);
    row(member.id, report ? report->client_address : client_address_for(member.address),
        report ? concat(report->applied) : "-",
        state_of(report, *head) +
            (report && mixed ? concat("; runs version ", report->newest_version) : ""));
    voting += report && report->votes;
    current += could_take_over(report, *head);
    if (report && report->leading) sequencer = report;
  }
  const size_t needed = survey->membership().majority();
  if (voting < needed) {
    return Error{
        EAGAIN, concat("no majority: it has ", voting, " of the ", needed, " votes that it needs")};
  }
  if (!sequencer) return Error{EAGAIN, "there is no sequencer"};
  say_versions(*survey, *sequencer);
  std::cout << "Serving; " << current - std::min(current, needed) << " more may fail.\n";
  return {};
}

Status status(const Arguments& arguments) {
  const auto groups = Survey::groups_in(arguments.text("DIR"));
  AHEAD_TRY(groups);
  // One server's folder has no authority, and so shows only that server's group.
  const auto volumes = VolumeSurvey::take(arguments, false);
  if (!volumes || volumes->table.version == 0) {
    return status_of_group(arguments, groups->empty() ? kFirstGroup : groups->begin()->first);
  }
  Status outcome;
  for (const GroupEntry& group : volumes->table.groups) {
    std::cout << "Group " << group.id << (group.servers.size() == 1 ? ": " + group.servers[0] : "")
              << '\n';
    const Status shown = status_of_group(arguments, group.id);
    if (!shown && (shown.error().code != ENOENT || group.servers.size() > 1)) {
      std::cout << "Not serving: " << shown.error().message << '\n';
      outcome = Error{shown.error().code, concat("group ", group.id, ": ", shown.error().message)};
    }
    std::cout << '\n';
  }
  const auto measured = VolumeSurvey::take(arguments, true);
  AHEAD_TRY(measured);
  measured->print();
  for (const VolumeSurvey::Row& row : measured->rows) {
    if (outcome && row.entry.is_attached && row.sequencer.empty()) {
      outcome = Error{EAGAIN, "/" + row.entry.path + " has no sequencer"};
    }
  }
  return outcome;
}

// Ids are certificates' serial numbers, so no two groups may use the same.
Result<ServerId> first_unused_id(const std::string& folder) {
  const auto groups = Survey::groups_in(folder);
  AHEAD_TRY(groups);
  ServerId last = 0;
  for (const auto& [group, ids] : *groups) last = std::max(last, *ids.rbegin());
  return last + 1;
}

// Puts a group's new membership in the table of volumes, if the share has one, and returns that.
Result<VolumeTable> note_members(const Arguments& arguments, GroupId group,
                                 const Membership& membership) {
  const auto known = VolumeSurvey::take(arguments, false);
  if (!known || known->table.version == 0) return VolumeTable{};
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  return change_volume_table(arguments, **link, [&](VolumeTable& table) {
    for (GroupEntry& entry : table.groups) {
      if (entry.id != group) continue;
      entry.servers.clear();
      for (const Member& member : membership.members)
        entry.servers.push_back(client_address_for(member.address));
    }
    return Status();
  });
}

Status add(const Arguments& arguments) {
  const std::string folder = arguments.text("DIR");
  const auto address = peer_address_for(arguments.text("HOST"));
  AHEAD_TRY(address);
  const auto group = arguments.number("--group", kFirstGroup, UINT32_MAX);
  AHEAD_TRY(group);
  const auto authority = Authority::load(folder + "/authority");
  AHEAD_TRY(authority);
  auto survey = Survey::take(folder, *group);
  AHEAD_TRY(survey);
  const auto least_id = first_unused_id(folder);
  AHEAD_TRY(least_id);
  const auto membership = survey->add(*address, *least_id);
  AHEAD_TRY(membership);
  const auto table = note_members(arguments, *group, *membership);
  AHEAD_TRY(table);
  std::vector<std::string> addresses(membership->next_id - 1);
  for (const ServerId other : membership->foreign) addresses[other - 1] = kInAnotherGroup;
  for (const Member& member : membership->members) addresses[member.id - 1] = member.address;
  const ServerId id = std::ranges::find(membership->members, *address, &Member::address)->id;
  AHEAD_TRY(write_server(folder, *authority, id, addresses, group_settings(*table, *group)));
  say_where_to_copy(folder, id, addresses);
  std::cout << kHowToStart
            << "It votes once it has caught up. Add it to the clients' list of servers.\n";
  return {};
}

// A server's certificate is root on the share, so every other group must refuse it too.
Status shun_elsewhere(const Arguments& arguments, GroupId own_group, ServerId id) {
  const auto known = VolumeSurvey::take(arguments, false);
  if (!known || known->table.version == 0) return {};
  for (const GroupEntry& group : known->table.groups) {
    if (group.id == own_group) continue;
    auto survey = Survey::take(arguments.text("DIR"), group.id);
    if (!survey && survey.error().code == ENOENT) continue;  // a single server
    if (const auto told = survey ? survey->remove(id, true) : survey.error(); !told) {
      return Error{told.error().code,
                   concat("group ", group.id, " still accepts server ", id,
                          "'s certificate; run this again: ", told.error().message)};
    }
  }
  // This is for single servers, which have no membership.
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  AHEAD_TRY((*link)->ask(Revoke{.serial = id}));
  return revoke_in_other_volumes(arguments, **link, {.serial = id});
}

Status remove(const Arguments& arguments) {
  const auto number = arguments.number("SERVER", 1, UINT32_MAX);
  AHEAD_TRY(number);
  const auto id = static_cast<ServerId>(*number);
  const auto groups = Survey::groups_in(arguments.text("DIR"));
  AHEAD_TRY(groups);
  GroupId group = groups->empty() ? kFirstGroup : groups->begin()->first;
  for (const auto& [its, ids] : *groups) group = ids.contains(id) ? its : group;
  auto survey = Survey::take(arguments.text("DIR"), group);
  AHEAD_TRY(survey);
  if (survey->membership().voters() == 1 && survey->membership().votes(id)) {
    return Error{EINVAL, concat("server ", id, " is the last one")};
  }
  const auto left = survey->remove(id, false);
  AHEAD_TRY(left);
  AHEAD_TRY(remove_tree(concat(arguments.text("DIR"), "/addresses/", id)));
  AHEAD_TRY(note_members(arguments, group, *left));
  AHEAD_TRY(shun_elsewhere(arguments, group, id));
  std::cout << "Server " << id
            << " is out of the cluster, and stops by itself. Its certificate is revoked.\n";
  if (left->voters() < 3) std::cout << "The cluster now stops if any one server does.\n";
  return {};
}

Status add_group(const Arguments& arguments) {
  const std::string folder = arguments.text("DIR");
  const auto given = peer_addresses_for(arguments.list("HOST"));
  AHEAD_TRY(given);
  const auto authority = Authority::load(folder + "/authority");
  AHEAD_TRY(authority);
  const auto groups = Survey::groups_in(folder);
  AHEAD_TRY(groups);
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  GroupEntry added;
  for (const std::string& address : *given) added.servers.push_back(client_address_for(address));
  const auto table = change_volume_table(arguments, **link, [&](VolumeTable& now) -> Status {
    for (const GroupEntry& group : now.groups) {
      const auto taken = std::ranges::find_first_of(added.servers, group.servers);
      if (taken == added.servers.end()) continue;
      added.id = group.id;
      if (group == added && !groups->contains(group.id)) return {};  // from an earlier try
      return Error{EEXIST, concat(*taken, " is in group ", group.id, " already")};
    }
    added.id = ++now.last_group;
    now.groups.push_back(added);
    return {};
  });
  AHEAD_TRY(table);
  const auto first = first_unused_id(folder);
  AHEAD_TRY(first);
  std::vector<std::string> addresses(*first - 1, kInAnotherGroup);
  for (ServerId id = 1; id < *first && given->size() > 1; id++) {
    if (::access(concat(folder, "/addresses/", id).c_str(), F_OK) != 0) addresses[id - 1].clear();
  }
  addresses.insert(addresses.end(), given->begin(), given->end());
  for (ServerId id = *first; id <= addresses.size(); id++) {
    AHEAD_TRY(write_server(folder, *authority, id, addresses, group_settings(*table, added.id)));
    if (given->size() > 1)
      AHEAD_TRY(replace_file(concat(folder, "/server-", id, "/data/", kFoundFile), ""));
    say_where_to_copy(folder, id, addresses);
  }
  std::cout << kHowToStart << "They are group " << added.id
            << ". Clients find them by themselves.\n";
  return {};
}

Status remove_group(const Arguments& arguments) {
  const auto group = arguments.number("GROUP", kFirstGroup, UINT32_MAX);
  AHEAD_TRY(group);
  if (*group == kFirstGroup) return Error{EINVAL, "group 1 holds the root volume, and must stay"};
  auto groups = Survey::groups_in(arguments.text("DIR"));
  AHEAD_TRY(groups);
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  AHEAD_TRY(change_volume_table(arguments, **link, [&](VolumeTable& table) -> Status {
    if (*group > table.last_group) return Error{ENOENT, concat("there is no group ", *group)};
    AHEAD_TRY(note_named_volumes(**link, table));
    for (VolumeEntry& volume : table.volumes) {
      if (volume.group != *group && volume.moving_to != *group) continue;
      if (volume.is_attached) {
        return Error{EBUSY,
                     concat("it still has /", volume.path, ": run `ahead group drain` first")};
      }
    }
    std::erase_if(table.groups, [&](const GroupEntry& entry) { return entry.id == *group; });
    return {};
  }));
  for (const ServerId id : (*groups)[*group]) {
    AHEAD_TRY(remove_tree(concat(arguments.text("DIR"), "/addresses/", id)));
    AHEAD_TRY(shun_elsewhere(arguments, *group, id));
  }
  std::cout << "Group " << *group
            << " is out of the cluster, and its certificates are revoked. Stop its servers.\n";
  return {};
}

Status list_groups(const Arguments& arguments) {
  const auto survey = VolumeSurvey::take(arguments, false);
  AHEAD_TRY(survey);
  auto all = nlohmann::ordered_json::array();
  for (const GroupEntry& group : survey->table.groups) {
    std::vector<std::string> volumes;
    for (const VolumeEntry& volume : survey->table.volumes) {
      if (volume.group == group.id && volume.is_attached) volumes.push_back("/" + volume.path);
    }
    all.push_back({{"group", group.id}, {"servers", group.servers}, {"volumes", volumes}});
    if (arguments.has("--json")) continue;
    std::cout << "Group " << group.id << " has " << format_count(volumes.size(), "volume")
              << ", on";
    for (const std::string& server : group.servers) std::cout << ' ' << server;
    std::cout << '\n';
  }
  if (arguments.has("--json"))
    std::cout << all.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
  return {};
}

}  // namespace

std::vector<Command> cluster_commands() {
  const Parameter folder{"DIR", "The folder that init made, or one server's"};
  const Parameter whole_folder{"DIR", "The folder that init made"};
  const Parameter patience = {"--patience TIME", "How long to wait for an answer", "60s"};
  const std::string host = "A server's name or address, and if not 7440, its first of four ports";
  return {
      {"cluster", "Set up the servers and change them"},
      {"cluster init",
       "Make the authority, and a folder for each server",
       {{"DIR", "A new folder"}, {"HOST...", host}},
       init},
      {"cluster status",
       "Show how each server is doing, and each volume's size and load",
       {folder},
       status},
      {"cluster add",
       "Give a further server an id and a folder",
       {whole_folder, {"HOST", host}, {"--group G", "The group that it joins", "1"}, patience},
       add},
      {"cluster remove",
       "Take a server out for good",
       {folder, {"SERVER", "Its number"}, patience},
       remove},
      {"group", "Add room and throughput with further groups of servers"},
      {"group add",
       "Make a folder for each server of a new group: three, five or one",
       {whole_folder, {"HOST...", host}, patience},
       add_group},
      {"group remove",
       "Take out a group that holds no volume",
       {whole_folder, {"GROUP", "Its number"}, patience},
       remove_group},
      {"group list",
       "Show each group's servers and volumes",
       {whole_folder, {"--json", "Print it as JSON"}},
       list_groups},
  };
}

}  // namespace ahead::tools

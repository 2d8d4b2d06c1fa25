// `ahead cluster ...` and `ahead group ...`. They work on the folder that `init` makes:
//
//   authority/   the keys that issue credentials; no server needs them
//   addresses/N  where clients reach each server, for `ahead user`
//   server-N/    server.toml, credentials/ and data/, to be copied to that server's machine
#include <iomanip>
#include <iostream>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>
#include <thread>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "base/units.h"
#include "server/cluster/peers/config.h"
#include "tools/admin/commands.h"
#include "tools/control/cluster_folder.h"
#include "tools/control/roster.h"
#include "tools/control/survey.h"
#include "tools/control/undone_deletions.h"
#include "tools/control/volumes.h"
#include "wire/trust/authority.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;
using namespace server::cluster;
using server::Position;

constexpr std::string_view kHowToStart =
    "There, run `ahead setup` on it as root, which puts it in /var/lib/aheadfs and starts it.\n"
    "Or keep the folder anywhere, and run `ahead server --config server.toml` in it.\n";

// The lines of a server.toml that put it in a group other than the first.
std::string group_settings(const VolumeTable& table, GroupId group) {
  if (group == kFirstGroup) return "";
  std::string text = concat("group = ", group, "\n");
  if (const GroupEntry* const own = table.find_group(group); own && own->identity != 0)
    text += concat("group_identity = ", own->identity, "\n");
  text += "known_servers = [\n";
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
  const std::string folder = concat(serving_folder(cluster), "/server-", id);
  Address address = *Address::parse(addresses[id - 1]);
  const auto credentials = authority.issue_server(id, {address.host});
  AHEAD_TRY(credentials);
  AHEAD_TRY(make_folder(folder + "/data"));
  AHEAD_TRY(credentials->save(folder + "/credentials"));

  address.port--;
  AHEAD_TRY(make_folder(serving_folder(cluster) + "/addresses"));
  AHEAD_TRY(replace_file(concat(serving_folder(cluster), "/addresses/", id), address.text()));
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
  std::cout << "Copy " << serving_folder(cluster) << "/server-" << id << " to "
            << Address::parse(addresses[id - 1])->host << ".\n";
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
      AHEAD_TRY(replace_file(concat(draft, "/server-", id, "/data/", kFoundFile), ""));
    }
    return {};
  }));
  for (ServerId id = 1; id <= addresses.size(); id++) say_where_to_copy(folder, id, addresses);
  std::cout << kHowToStart << "Keep " << folder << "/authority safe: it issues every credential.\n";
  return {};
}

// Commits go at its pace as soon as another server fails. When all are slow, none is to blame.
bool has_sick_disk(const Survey& survey, const Report* report) {
  constexpr Time kLeastSickSync = 200 * kMillisecond;
  constexpr int kTimesSlower = 5;
  return report && report->sync_time >= kLeastSickSync &&
         std::ranges::any_of(survey.membership().members, [&](const Member& member) {
           const Report* const other = survey.find(member.id);
           return other && other->sync_time > 0 &&
                  other->sync_time * kTimesSlower <= report->sync_time;
         });
}

std::string state_of(const Report* report, Position head) {
  if (!report) return "down";
  if (!report->trouble.empty()) return "waiting: " + report->trouble;
  if (report->has_hung_disk) return "waiting: its disk hangs";
  if (!report->store_open) return "copying a store";
  if (!report->votes) return "waiting: it does not vote yet";
  return concat(report->leading ? "sequencer" : "follower", report->holds(head) ? "" : "; behind",
                report->full || report->has_full_volume ? "; disk nearly full" : "");
}

std::string progress_of(const Report* report) {
  if (!report || !report->filling) return "";
  const auto [copied, all, rate] = *report->filling;
  const std::string text = concat("; has copied ", format_size(copied), " of ", format_size(all));
  if (copied >= all) return text + ", and is checking its files";
  if (rate == 0) return text;
  return concat(text, " at ", format_size(rate), "/s, ",
                format_duration(1s * int64_t((all - copied) / rate + 1)), " left");
}

// A server that votes may still be copying a store, or far behind. It is no spare until it could
// take over, and an operator who upgrades one server at a time waits for just that. One that
// nobody hears votes and keeps up for some seconds, but gets no answer from the sequencer.
bool could_take_over(const Report* report, Position head) {
  return report && report->votes && !report->has_hung_disk && report->holds(head) &&
         report->sequencer != 0;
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

// The volumes of that group, or with 0 of any, whose writes get ENOSPC.
Status check_has_room(const Result<VolumeSurvey>& volumes, GroupId group) {
  std::vector<std::string> full;
  for (size_t i = 0; volumes && i < volumes->rows.size(); i++) {
    const VolumeSurvey::Row& row = volumes->rows[i];
    if (row.status.is_full && row.entry.is_attached && (group == 0 || row.entry.group == group))
      full.push_back("/" + row.entry.path);
  }
  if (full.empty()) return {};
  return Error{
      ENOSPC, concat("writes to ", full[0],
                     full.size() > 1 ? " and " + format_count(full.size() - 1, "other volume") : "",
                     " get ENOSPC")};
}

Status status_of_group(const Arguments& arguments, GroupId group, Status has_room) {
  auto survey = Survey::take(arguments.text("DIR"), group);
  AHEAD_TRY(survey);
  const auto head = survey->let_followers_reach_head();
  AHEAD_TRY(head);
  const auto row = [](const auto& id, const auto& address, const auto& applied, const auto& state) {
    std::cout << std::left << std::setw(7) << id << ' ' << std::setw(24) << address << ' '
              << std::setw(12) << applied << ' ' << state << '\n';
  };
  row("server", "address", "applied", "state");
  size_t voting = 0, current = 0, roomy = 0;
  const Report* sequencer = nullptr;
  const bool mixed = survey->has_mixed_versions();
  for (const Member& member : survey->membership().members) {
    const Report* report = survey->find(member.id);
    row(member.id, report ? report->client_address : client_address_for(member.address),
        report ? concat(report->applied) : "-",
        state_of(report, *head) + progress_of(report) +
            (has_sick_disk(*survey, report)
                 ? "; its disk takes " +
                       format_duration(std::chrono::nanoseconds(report->sync_time)) + " to sync"
                 : "") +
            (report && mixed ? concat("; runs version ", report->newest_version) : ""));
    voting += report && report->votes;
    current += could_take_over(report, *head) && !has_sick_disk(*survey, report);
    roomy += report && !report->full;
    if (report && report->leading) sequencer = report;
  }
  const size_t needed = survey->membership().majority();
  if (voting < needed) {
    return Error{
        EAGAIN, concat("no majority: it has ", voting, " of the ", needed, " votes that it needs")};
  }
  if (!sequencer) return Error{EAGAIN, "there is no sequencer"};
  say_versions(*survey, *sequencer);
  if (has_room && roomy < needed) has_room = Error{ENOSPC, "writes get ENOSPC"};
  std::cout << (has_room ? "Serving" : "Full: " + has_room.error().message) << "; "
            << current - std::min(current, needed) << " more may fail.\n";
  return has_room;
}

Status status(const Arguments& arguments) {
  const auto groups = Survey::groups_in(arguments.text("DIR"));
  AHEAD_TRY(groups);
  // One server's folder has no authority, and so shows only that server's group.
  const auto volumes = VolumeSurvey::take(arguments, false);
  if (!volumes || volumes->table.version == 0) {
    AHEAD_TRY(status_of_group(arguments, groups->empty() ? kFirstGroup : groups->begin()->first,
                              check_has_room(volumes, 0)));
    return volumes ? volumes->check_served() : Status();
  }
  Status outcome;
  for (const GroupEntry& group : volumes->table.groups) {
    std::cout << "Group " << group.id << (group.servers.size() == 1 ? ": " + group.servers[0] : "")
              << '\n';
    const Status shown = status_of_group(arguments, group.id, check_has_room(volumes, group.id));
    if (!shown && (shown.error().code != ENOENT || group.servers.size() > 1)) {
      if (shown.error().code != ENOSPC)
        std::cout << "Not serving: " << shown.error().message << '\n';
      outcome = Error{shown.error().code, concat("group ", group.id, ": ", shown.error().message)};
    }
    std::cout << '\n';
  }
  auto measured = VolumeSurvey::take(arguments, true);
  AHEAD_TRY(measured);
  measured->excuse_waking(*volumes);
  measured->print();
  AHEAD_TRY(outcome);
  AHEAD_TRY(measured->check_served());
  return check_has_room(measured, 0);
}

// Puts a group's new membership in the table of volumes, if the share has one, and returns that.
Result<VolumeTable> note_members(const Arguments& arguments, client::DirectLink& root,
                                 GroupId group, const Membership& membership) {
  const auto roster = Roster::take(arguments, root);
  AHEAD_TRY(roster);
  if (roster->table().version == 0) return VolumeTable{};
  return change_volume_table(arguments, root, [&](VolumeTable& table) -> Status {
    for (GroupEntry& entry : table.groups) {
      if (entry.id == group) entry.servers.clear();
      for (const Member& member : membership.members) {
        if (entry.id == group) {
          entry.servers.push_back(client_address_for(member.address));
        } else if (std::ranges::count(entry.numbers, member.id) > 0) {
          return Error{EEXIST, concat("group ", entry.id, " has a server ", member.id, " too")};
        }
      }
    }
    roster->write_into(table);
    return {};
  });
}

// The folder may be from before the group was added, or before all its servers were replaced.
Result<Survey> find_group(const Arguments& arguments, const Roster& roster, GroupId group) {
  const GroupEntry* const entry = roster.table().find_group(group);
  if (entry) return survey_group(arguments, *entry);
  return Error{ENOENT, concat("there is no group ", group, ": see `ahead group list`")};
}

// Another group may be getting a server at this moment. A number that is not used stays reserved.
Result<ServerId> reserve_number(const Arguments& arguments, client::DirectLink& root,
                                const Roster& roster, GroupId group) {
  auto id = roster.first_unused();
  if (!id || roster.table().version == 0) return id;
  AHEAD_TRY(change_volume_table(arguments, root, [&](VolumeTable& table) {
    roster.write_into(table);
    for (const GroupEntry& entry : table.groups) {
      for (const ServerId taken : entry.numbers) *id = std::max(*id, taken + 1);
    }
    for (GroupEntry& entry : table.groups) {
      if (entry.id == group) entry.numbers.push_back(*id);
    }
    return Status();
  }));
  return id;
}

Status add(const Arguments& arguments) {
  const auto turn = await_turn(arguments);
  AHEAD_TRY(turn);
  const std::string folder = arguments.text("DIR");
  const auto given = peer_addresses_for({arguments.text("HOST")});
  AHEAD_TRY(given);
  const std::string* const address = &given->front();
  const auto group = arguments.number("--group", kFirstGroup, UINT32_MAX);
  AHEAD_TRY(group);
  const auto authority = Authority::load(folder + "/authority");
  AHEAD_TRY(authority);
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto roster = Roster::take(arguments, **link);
  AHEAD_TRY(roster);
  auto survey = find_group(arguments, *roster, *group);
  AHEAD_TRY(survey);
  const bool is_member =
      std::ranges::count(survey->membership().members, *address, &Member::address) > 0;
  const auto least_id =
      is_member ? roster->first_unused() : reserve_number(arguments, **link, *roster, *group);
  AHEAD_TRY(least_id);
  const auto membership = survey->add(*address, *least_id);
  AHEAD_TRY(membership);
  const auto table = note_members(arguments, **link, *group, *membership);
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

struct Place {
  GroupId group = 0;
  Survey survey;
};

// It asks the first group only if the folder does not have that server, so that a refusal is quick.
Result<Place> find_server(const Arguments& arguments, ServerId id) {
  const auto groups = Survey::groups_in(arguments.text("DIR"));
  AHEAD_TRY(groups);
  GroupId group = groups->empty() ? kFirstGroup : groups->begin()->first;
  for (const auto& [its, ids] : *groups) group = ids.contains(id) ? its : group;
  auto survey = Survey::take(arguments.text("DIR"), group);
  const auto is_known = [&] {
    return survey->membership().find(id) || survey->membership().was_removed(id);
  };
  if (survey ? !is_known() : survey.error().code == ENOENT) {
    const auto link = reach_as_administrator(arguments);
    const auto roster = link ? Roster::take(arguments, **link) : link.error();
    AHEAD_TRY(roster);
    if (!roster->group_of(id)) return Error{EINVAL, concat("there is no server ", id)};
    group = *roster->group_of(id);
    survey = find_group(arguments, *roster, group);
  }
  AHEAD_TRY(survey);
  return Place{group, std::move(*survey)};
}

// Its credentials are void from the moment of its removal, so they cannot tell anybody of that.
Result<bool> acts_as_server(const Arguments& arguments, ServerId id) {
  const auto tls = strongest_tls(arguments.text("DIR"));
  AHEAD_TRY(tls);
  if ((*tls)->self().serial != Serial{id}) return false;
  const auto link = reach_as_administrator(arguments);
  const auto table = link ? read_volume_table(arguments, **link) : link.error();
  AHEAD_TRY(table);
  if (table->version == 0) return true;
  return Error{EINVAL, concat("server ", id,
                              " cannot revoke itself in every volume: use the "
                              "cluster's folder, or another server's")};
}

Status remove(const Arguments& arguments) {
  const auto number = arguments.number("SERVER", 1, UINT32_MAX);
  AHEAD_TRY(number);
  const auto id = static_cast<ServerId>(*number);
  const auto turn = await_turn(arguments);
  AHEAD_TRY(turn);
  auto place = find_server(arguments, id);
  AHEAD_TRY(place);
  Survey& survey = place->survey;
  if (survey.membership().voters() == 1 && survey.membership().votes(id)) {
    return Error{EINVAL, concat("server ", id, " is the last one")};
  }
  const auto is_itself = acts_as_server(arguments, id);
  AHEAD_TRY(is_itself);
  const auto left = survey.remove(id, false);
  AHEAD_TRY(left);
  AHEAD_TRY(remove_tree(concat(serving_folder(arguments.text("DIR")), "/addresses/", id)));
  if (!*is_itself) {
    const auto link = reach_as_administrator(arguments);
    const auto noted = link ? note_members(arguments, **link, place->group, *left) : link.error();
    if (!noted) {
      return Error{noted.error().code,
                   "it is not yet revoked everywhere; run this again: " + noted.error().message};
    }
    AHEAD_TRY(revoke_servers(arguments, **link, {id}));
  }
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
  AHEAD_TRY(await_forgotten_groups(arguments, **link));
  const auto roster = Roster::take(arguments, **link);
  AHEAD_TRY(roster);
  auto first = roster->first_unused();
  AHEAD_TRY(first);
  for (const Revoke& order : roster->revocations()) {
    if (order.is_of_server() && roster->is_revoked(order.serial)) AHEAD_TRY((*link)->ask(order));
  }
  const auto written_of = [&](GroupId group) {
    return groups->contains(group) ? groups->at(group) : std::set<ServerId>();
  };
  GroupEntry added;
  for (const std::string& address : *given) added.servers.push_back(client_address_for(address));
  const auto table = change_volume_table(arguments, **link, [&](VolumeTable& now) -> Status {
    roster->write_into(now);
    for (const GroupEntry& group : now.groups) {
      const auto taken = std::ranges::find_first_of(added.servers, group.servers);
      if (taken == added.servers.end()) continue;
      const bool is_from_earlier_try =
          group.servers == added.servers && written_of(group.id).size() < group.servers.size() &&
          (group.numbers.empty() || group.numbers.size() == group.servers.size());
      if (!is_from_earlier_try)
        return Error{EEXIST, concat(*taken, " is in group ", group.id, " already")};
      added = group;
      return {};
    }
    for (const GroupEntry& group : now.groups) {
      for (const ServerId id : group.numbers) *first = std::max(*first, id + 1);
    }
    // The servers of a group that the table has forgotten still answer to its number.
    if (!groups->empty()) now.last_group = std::max(now.last_group, groups->rbegin()->first);
    added.id = ++now.last_group;
    std::random_device random;
    added.identity = std::uniform_int_distribution<uint64_t>(1, INT64_MAX)(random);
    added.numbers.resize(given->size());
    std::iota(added.numbers.begin(), added.numbers.end(), *first);
    now.groups.push_back(added);
    return {};
  });
  AHEAD_TRY(table);
  const std::set<ServerId> written = written_of(added.id);
  if (!written.empty()) *first = *written.begin();
  if (!added.numbers.empty()) *first = added.numbers.front();
  std::vector<std::string> addresses(*first - 1, kInAnotherGroup);
  for (ServerId id = 1; id < *first && given->size() > 1; id++) {
    if (roster->is_revoked(id)) addresses[id - 1].clear();
  }
  addresses.insert(addresses.end(), given->begin(), given->end());
  for (ServerId id = *first; id <= addresses.size(); id++) {
    // Its server.toml comes last, and so shows that its folder is whole.
    if (!written.contains(id)) {
      AHEAD_TRY(make_folder(concat(serving_folder(folder), "/server-", id, "/data")));
      AHEAD_TRY(
          replace_file(concat(serving_folder(folder), "/server-", id, "/data/", kFoundFile), ""));
      AHEAD_TRY(write_server(folder, *authority, id, addresses, group_settings(*table, added.id)));
    }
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
  const auto link = reach_as_administrator(arguments);
  AHEAD_TRY(link);
  const auto roster = Roster::take(arguments, **link);
  AHEAD_TRY(roster);
  AHEAD_TRY(roster->check_complete(*group));
  std::set<ServerId> ids = roster->numbers_of(*group);
  if (!arguments.has("--lost")) {
    AHEAD_TRY(save_undone_deletions(arguments, **link,
                                    [&](const VolumeEntry& one) { return one.group == *group; }));
  }
  AHEAD_TRY(change_volume_table(arguments, **link, [&](VolumeTable& table) -> Status {
    if (*group > table.last_group) return Error{ENOENT, concat("there is no group ", *group)};
    const VolumeTable saved = table;
    AHEAD_TRY(note_named_volumes(**link, table));
    if (arguments.has("--lost")) AHEAD_TRY(write_off_volumes(arguments, table, *group));
    for (VolumeEntry& volume : table.volumes) {
      if (volume.group != *group && volume.moving_to != *group) continue;
      if (volume.is_attached) {
        return Error{EBUSY,
                     concat("it still has /", volume.path, ": run `ahead group drain` first")};
      }
    }
    if (!arguments.has("--lost")) AHEAD_TRY(check_group_agrees(arguments, saved, *group));
    if (const GroupEntry* const entry = table.find_group(*group))
      ids.insert(entry->numbers.begin(), entry->numbers.end());
    // In the same change, so that a later try, with any copy of the folder, still finds them.
    std::erase_if(table.groups, [&](const GroupEntry& entry) { return entry.id == *group; });
    for (const ServerId id : ids) {
      if (std::ranges::count(table.revocations, Revoke{.serial = id}) == 0)
        table.revocations.push_back({.serial = id});
    }
    return {};
  }));
  for (const ServerId id : ids)
    AHEAD_TRY(remove_tree(concat(serving_folder(arguments.text("DIR")), "/addresses/", id)));
  if (ids.empty()) {
    for (const Revoke& order : roster->table().revocations) {
      if (order.is_of_server()) ids.insert(order.serial);
    }
  }
  if (ids.empty()) {
    return Error{ESTALE,
                 concat("group ", *group,
                        " is out of the cluster, but this copy of the folder does not "
                        "know its servers, and has revoked none: use the one that added it")};
  }
  AHEAD_TRY(revoke_servers(arguments, **link, ids));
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
       {whole_folder,
        {"GROUP", "Its number"},
        // Off, since it gives files up. Give it when the group's machines are gone for good. There
        // is no gain to measure. See journal/lost-histories.md.
        {"--lost", "It is gone for good: its volumes become lost ones of group 1"},
        patience},
       remove_group},
      {"group list",
       "Show each group's servers and volumes",
       {whole_folder, {"--json", "Print it as JSON"}},
       list_groups},
  };
}

}  // namespace ahead::tools

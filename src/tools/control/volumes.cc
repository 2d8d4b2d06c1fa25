#include "tools/control/volumes.h"

#include <iomanip>
#include <iostream>
#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "base/fd.h"
#include "base/log.h"
#include "base/units.h"
#include "fs/rules.h"
#include "server/cluster/peers/caller.h"
#include "tools/control/survey.h"
#include "tools/control/undone_deletions.h"
#include "wire/protocol/scratch.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;
using server::cluster::Caller;
using Statuses = std::vector<Result<std::vector<VolumeStatus>>>;  // of each server

void fill_in_if_empty(VolumeTable& table, const std::vector<std::string>& servers) {
  if (table.version == 0)
    table = {.groups = {{kFirstGroup, servers}}, .volumes = {{.is_attached = true}}};
}

const VolumeStatus* find_status(const Result<std::vector<VolumeStatus>>& all, VolumeId id,
                                uint32_t generation) {
  if (!all) return nullptr;
  const auto some = std::ranges::equal_range(*all, id, {}, &VolumeStatus::id);
  const auto found = std::ranges::find(some, generation, &VolumeStatus::generation);
  return found == some.end() ? nullptr : &*found;
}

// In the order that find_status() needs.
Statuses ask_for_statuses(Caller& caller, const std::vector<std::string>& servers) {
  Statuses statuses = caller.ask_all(control_addresses(servers), server::cluster::AskVolumes{}, 2s);
  for (auto& all : statuses) {
    if (all) std::ranges::sort(*all, {}, &VolumeStatus::id);
  }
  return statuses;
}

// Each has some 70 threads, and Linux allows a machine 32,768 by default.
constexpr size_t kMostAwakeForStandby = 256;

// On any one group, for a standby's sake.
size_t most_kept_awake(const VolumeTable& table) {
  std::map<GroupId, size_t> counts;
  size_t most = 0;
  for (const VolumeEntry& volume : table.volumes) {
    if (table.has_standby() && !volume.is_vacant())
      most = std::max(most, ++counts[volume.moving_to ?: volume.group]);
  }
  return most;
}

bool is_listed(const VolumeEntry& entry) {
  return !entry.is_vacant() && (!entry.is_deleted() || entry.is_half_deleted());
}

std::string describe_move(const VolumeEntry& entry, const Statuses& statuses) {
  std::string text = concat("moving to group ", entry.moving_to);
  size_t arriving = 0;
  for (const auto& all : statuses) {
    const VolumeStatus* const copy = find_status(all, entry.id, entry.next_generation);
    if (copy && !copy->trouble.empty()) return text + ", where a server says: " + copy->trouble;
    arriving += copy != nullptr;
  }
  return arriving > 0 ? text : text + ", where no server has begun";
}

VolumeSurvey::Row row_for(const VolumeTable& table, const VolumeEntry& entry,
                          const std::vector<std::string>& servers, const Statuses& before,
                          const Statuses& after, double seconds) {
  VolumeSurvey::Row row{entry};
  size_t sleepers = 0, present = 0;
  for (size_t i = 0; i < servers.size(); i++) {
    const VolumeStatus* const now = find_status(after[i], entry.id, entry.generation);
    if (!now) continue;
    row.is_lost |= now->is_lost;
    row.copies += now->applied > 0 && !now->is_lost;
    // While it wakes or falls asleep, some servers have it open.
    if (row.sequencer.empty() && (sleepers == 0 || now->is_sequencer)) row.status = *now;
    sleepers += now->is_asleep;
    present++;
    if (now->is_sequencer) row.sequencer = servers[i];
    const VolumeStatus* const then = find_status(before[i], entry.id, entry.generation);
    const auto rate = [&](uint64_t VolumeStatus::*count) {
      return then && now->*count > then->*count ? (now->*count - then->*count) / seconds : 0;
    };
    row.operations_per_second += rate(&VolumeStatus::guesses) + rate(&VolumeStatus::mutations);
    row.mutations_per_second += rate(&VolumeStatus::mutations);
    row.fetches_per_second += rate(&VolumeStatus::fetches);
    row.busy += rate(&VolumeStatus::busy_nanoseconds) / 1e9;
  }
  // It could not wake without a majority.
  if (present <= table.servers_of(entry.id).size() / 2) row.status.is_asleep = false;
  row.state = entry.is_deleted()           ? "half deleted: run `ahead volume delete` again"
              : !entry.is_attached         ? "half made: run `ahead volume create` again"
              : row.is_lost                ? kVolumeIsLost
              : row.status.is_closed       ? "closed: " + row.status.trouble
              : row.status.is_full         ? "full: writes get ENOSPC"
              : !row.sequencer.empty()     ? "served"
              : row.status.is_asleep       ? "asleep"
              : row.status.trouble.empty() ? "down"
                                           : "down: " + row.status.trouble;
  if (entry.is_changing_name) row.state += "; being renamed or deleted";
  if (entry.moving_to != 0) row.state += "; " + describe_move(entry, after);
  return row;
}

// Whether most servers of that group have lost their tables too, or all have been removed.
Result<bool> have_nothing_to_tell(const Arguments& arguments, GroupId group,
                                  const std::set<ServerId>& ids) {
  std::vector<std::string> servers;
  for (const ServerId id : ids) {
    if (const auto address = listed_address(arguments, concat(id))) servers.push_back(*address);
  }
  if (servers.empty()) return true;
  const auto tls = strongest_tls(arguments.text("DIR"));
  AHEAD_TRY(tls);
  size_t blank = 0;
  for (const auto& table :
       Caller(*tls).ask_all(control_addresses(servers), server::cluster::ExchangeTables{}, 2s)) {
    if (table && table->last_group >= group) return false;
    blank += bool(table);
  }
  return blank > servers.size() / 2;
}

// The folder's own list may be out of date: it may be a copy, or a server may have been removed by
// way of another folder. It is all there is for a single server.
void list_first_group(const Arguments& arguments, GroupEntry& group) {
  const auto survey = Survey::take(arguments.text("DIR"), kFirstGroup);
  if (!survey || survey->membership().members.empty()) return;
  group.servers.clear();
  for (const Member& member : survey->membership().members) {
    const auto listed = listed_address(arguments, concat(member.id));
    group.servers.push_back(listed ? *listed : client_address_for(member.address));
  }
}

// The folder has later groups though there is no table if every disk has been lost.
void leave_out_later_groups(const Arguments& arguments, std::vector<std::string>& servers) {
  const auto groups = Survey::groups_in(arguments.text("DIR"));
  if (!groups) return;
  for (const auto& [group, ids] : *groups) {
    if (group == kFirstGroup) continue;
    for (const ServerId id : ids) {
      const auto address = listed_address(arguments, concat(id));
      const auto listed = address ? std::ranges::find(servers, *address) : servers.end();
      if (listed != servers.end()) servers.erase(listed);
    }
  }
}

// The volumes that are asleep on servers which have all been given the true table. Those refuse
// whoever it revokes, and log that when the volume wakes.
std::set<VolumeId> sleepers_that_have(const Arguments& arguments, client::DirectLink& root,
                                      bool has_table) {
  std::set<VolumeId> asleep;
  if (!has_table) return asleep;
  const auto table = read_volume_table(arguments, root);
  const auto tls = strongest_tls(arguments.text("DIR"));
  if (!table || !tls) return asleep;
  Caller caller(*tls);
  for (const GroupEntry& group : table->groups) {
    const auto copies = caller.ask_all(control_addresses(group.servers),
                                       server::cluster::ExchangeTables{table->version, *table}, 1s);
    std::vector<std::string> informed;
    for (size_t i = 0; i < copies.size(); i++) {
      if (copies[i] && copies[i]->version >= table->version) informed.push_back(group.servers[i]);
    }
    if (informed.size() <= group.servers.size() / 2) continue;
    const Statuses statuses = ask_for_statuses(caller, informed);
    for (const VolumeEntry& volume : table->volumes) {
      if (std::ranges::all_of(statuses, [&](const auto& all) {
            const VolumeStatus* const status = find_status(all, volume.id, volume.generation);
            return status && status->is_asleep;
          }))
        asleep.insert(volume.id);
    }
  }
  return asleep;
}

}  // namespace

Result<VolumeTable> read_volume_table(const Arguments& arguments, client::DirectLink& root) {
  auto reply = root.ask(ManageVolumes{ReadVolumeTable{}});
  AHEAD_TRY(reply);
  VolumeTable table = std::move(reply->volumes).value_or(VolumeTable{});
  auto servers = client_addresses(arguments);
  AHEAD_TRY(servers);
  if (table.version == 0) leave_out_later_groups(arguments, *servers);
  fill_in_if_empty(table, *servers);
  return table;
}

Result<VolumeTable> change_volume_table(const Arguments& arguments, client::DirectLink& root,
                                        const std::function<Status(VolumeTable&)>& change) {
  for (const auto end = Clock::now() + 10s;;) {
    auto table = read_volume_table(arguments, root);
    AHEAD_TRY(table);
    if (table->version == 0) list_first_group(arguments, table->groups.front());
    const std::string before = encode(*table);
    const size_t were_awake = most_kept_awake(*table);
    AHEAD_TRY(change(*table));
    if (encode(*table) == before) return table;
    if (const size_t awake = most_kept_awake(*table);
        awake > std::max(kMostAwakeForStandby, were_awake)) {
      return Error{
          ENOSPC,
          concat(
              "a standby keeps every volume open, deleted ones too, so a group may then have only ",
              kMostAwakeForStandby, " of them: add a group")};
    }
    table->version++;
    const auto written = root.ask(ManageVolumes{WriteVolumeTable{*table}});
    if (written) return table;
    if (written.error().code == EAGAIN) continue;
    if (written.error().code != EBUSY) return written.error();
    if (Clock::now() > end) {
      return Error{EBUSY,
                   "group 1 has yet to hear from every other group since it started, and one of "
                   "them may be using the next number: start those that are down, or write one "
                   "off with `ahead group remove --lost`"};
    }
    std::this_thread::sleep_for(100ms);
  }
}

void add_vacancies(VolumeTable& table, size_t least_size) {
  while (table.volumes.size() < std::min<size_t>(least_size, kMaxVolumes)) {
    table.volumes.push_back(
        {.id = VolumeId(table.volumes.size()), .path = std::string(kAbandoned), .group = 0});
  }
}

Status await_forgotten_groups(const Arguments& arguments, client::DirectLink& root) {
  const auto groups = Survey::groups_in(arguments.text("DIR"));
  AHEAD_TRY(groups);
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  const auto end = Clock::now() + *patience;
  for (const auto& [group, ids] : *groups) {
    for (int tries = 0; group != kFirstGroup; tries++, std::this_thread::sleep_for(100ms)) {
      const auto table = read_volume_table(arguments, root);
      AHEAD_TRY(table);
      if (group <= table->last_group) break;
      const auto is_blank = have_nothing_to_tell(arguments, group, ids);
      AHEAD_TRY(is_blank);
      if (*is_blank) break;
      const std::string why = concat("group 1 has forgotten group ", group,
                                     ", which may hold volumes: start that group, or ",
                                     "if it is gone for good, delete its files in ",
                                     serving_folder(arguments.text("DIR")), "/addresses");
      if (Clock::now() > end) return Error{ETIMEDOUT, why};
      if (tries == 10) std::cerr << "Waiting, since " << why << std::endl;
    }
  }
  return {};
}

void offer_table(const Arguments& arguments, client::DirectLink& root, VolumeId volume) {
  const auto table = read_volume_table(arguments, root);
  const auto tls = strongest_tls(arguments.text("DIR"));
  if (!table || !tls) return;
  Caller(*tls).ask_all(control_addresses(table->servers_of(volume)),
                       server::cluster::ExchangeTables{table->version, *table}, 1s);
}

Status deliver_table(const Arguments& arguments, client::DirectLink& root, VolumeId volume) {
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  const auto tls = strongest_tls(arguments.text("DIR"));
  AHEAD_TRY(tls);
  auto first_group = client_addresses(arguments);
  AHEAD_TRY(first_group);
  leave_out_later_groups(arguments, *first_group);
  const auto is_sequencer = [volume](const std::vector<VolumeStatus>& all) {
    return std::ranges::any_of(
        all, [volume](const VolumeStatus& one) { return one.id == volume && one.is_sequencer; });
  };
  Caller caller(*tls);
  for (const auto end = Clock::now() + *patience;; std::this_thread::sleep_for(100ms)) {
    const auto table = read_volume_table(arguments, root);
    AHEAD_TRY(table);
    std::vector<std::string> servers = table->servers_of(volume), informed;
    // A table that another group has given back may name group 1's lost servers.
    if (servers == table->servers_of(VolumeId::root))
      std::ranges::copy(*first_group, std::back_inserter(servers));
    const server::cluster::ExchangeTables offer{table->version, *table};
    const auto copies = caller.ask_all(control_addresses(servers), offer, 2s);
    for (size_t i = 0; i < servers.size(); i++) {
      if (copies[i] && copies[i]->version >= table->version) informed.push_back(servers[i]);
    }
    if (caller.ask_until(control_addresses(informed), server::cluster::AskVolumes{}, 2s,
                         is_sequencer))
      return {};
    if (Clock::now() > end) {
      return Error{ETIMEDOUT, concat("the sequencer of volume ", uint32_t(volume),
                                     " has not taken the table of volumes")};
    }
  }
}

Status write_off_volumes(const Arguments& arguments, VolumeTable& table, GroupId group) {
  const GroupEntry* const entry = table.find_group(group);
  if (!entry) return {};
  const auto tls = strongest_tls(arguments.text("DIR"));
  AHEAD_TRY(tls);
  const auto answers =
      Caller(*tls).ask_all(control_addresses(entry->servers), server::cluster::AskVolumes{}, 2s);
  for (size_t i = 0; i < answers.size(); i++) {
    if (answers[i])
      return Error{EBUSY, entry->servers[i] + " answers: drain that group, or found it again"};
  }
  for (VolumeEntry& volume : table.volumes) {
    if (!volume.is_attached || (volume.group != group && volume.moving_to != group)) continue;
    volume.moving_to = 0;
    volume.freeze++;
    if (volume.group != group) continue;
    volume.seat = table.free_seat(kFirstGroup);
    volume.group = kFirstGroup;
    volume.generation = ++volume.next_generation;
    volume.first_position = 0;
    volume.is_disputed = true;  // so that what an unfinished move has copied is kept
  }
  return {};
}

Status check_group_agrees(const Arguments& arguments, const VolumeTable& table, GroupId group) {
  const GroupEntry* const entry = table.find_group(group);
  if (!entry || group == kFirstGroup) return {};
  const auto tls = strongest_tls(arguments.text("DIR"));
  AHEAD_TRY(tls);
  size_t agreeing = 0;
  bool knows_more = false;
  const auto is_decided = [&](const VolumeTable& copy) {
    agreeing += copy.version == table.version;
    knows_more = copy.version > table.version;
    return knows_more || agreeing > entry->servers.size() / 2;
  };
  const server::cluster::ExchangeTables offer{table.version, table};
  if (!Caller(*tls).ask_until(control_addresses(entry->servers), offer, 10s, is_decided)) {
    return Error{EHOSTDOWN, concat("group ", group,
                                   " does not answer, and may hold volumes that group 1 has "
                                   "forgotten: start it, or if it is gone for good, run `ahead "
                                   "group remove --lost`")};
  }
  if (knows_more) return Error{EAGAIN, concat("group ", group, " has a newer table: try again")};
  return {};
}

Status check_descriptors(const Arguments& arguments, const GroupEntry& group) {
  const auto tls = administrator_tls(authority_of(arguments));
  AHEAD_TRY(tls);
  const Statuses all =
      Caller(*tls).ask_all(control_addresses(group.servers), server::cluster::AskVolumes{}, 2s);
  for (size_t i = 0; i < all.size(); i++) {
    if (all[i] && std::ranges::any_of(*all[i], &VolumeStatus::lacks_descriptors))
      return Error{EMFILE, group.servers[i] +
                               " has too many files open for another volume: raise its limit"};
  }
  return {};
}

Status note_named_volumes(client::DirectLink& root, VolumeTable& table) {
  for (VolumeEntry& volume : table.volumes) {
    if (volume.is_attached || volume.path.ends_with(kAbandoned)) continue;
    // A listing, since a look-up would go on into the volume, whose group may be down.
    const Status listed =
        root.ask(FetchListing{volume.above.front()}, [&](const Reply& reply, bool) {
          for (const Names& page : reply.facts.names)
            volume.is_attached |=
                std::ranges::count(page.names, root_of(volume.id), &Name::ino) > 0;
          return Status();
        });
    if (listed || listed.error().code == ESTALE) continue;  // the folder has been removed
    return Error{listed.error().code,
                 "cannot tell whether /" + volume.path + " is in use: " + listed.error().message};
  }
  return {};
}

Result<std::vector<VolumeEntry>> all_volumes(const Arguments& arguments, client::DirectLink& root) {
  auto table = read_volume_table(arguments, root);
  AHEAD_TRY(table);
  AHEAD_TRY(note_named_volumes(root, *table));
  AHEAD_TRY(note_undone_deletions(arguments, root, *table, &VolumeEntry::is_deleted));
  std::erase_if(table->volumes, [](const VolumeEntry& entry) { return !entry.is_attached; });
  return std::move(table->volumes);
}

Result<VolumeEntry> volume_at(const Arguments& arguments, client::DirectLink& root,
                              const std::string& path) {
  auto table = read_volume_table(arguments, root);
  AHEAD_TRY(table);
  if (!volume_at(*table, path)) AHEAD_TRY(note_named_volumes(root, *table));
  if (!volume_at(*table, path))
    AHEAD_TRY(note_undone_deletions(arguments, root, *table, deleted_at_or_below(path)));
  return volume_at(*table, path);
}

Result<VolumeEntry> volume_at(const VolumeTable& table, const std::string& path) {
  const auto names = names_on(path);
  AHEAD_TRY(names);
  const auto found = std::ranges::find(table.volumes, joined(*names), &VolumeEntry::path);
  if (found != table.volumes.end() && found->is_attached) return *found;
  return Error{ENOENT,
               "/" + joined(*names) + " is not the root of a volume: see `ahead volume list`"};
}

Result<std::vector<std::string>> names_on(const std::string& path) {
  std::vector<std::string> names;
  for (const auto piece : std::views::split(path, '/')) {
    const std::string name(piece.begin(), piece.end());
    if (name.empty() || name == ".") continue;
    if (check_name(name) != 0) return Error{EINVAL, "'" + name + "' may not be part of " + path};
    names.push_back(name);
  }
  return names;
}

std::string joined(std::span<const std::string> names) {
  std::string path;
  for (const std::string& name : names) path += path.empty() ? name : "/" + name;
  return path;
}

Result<VolumeTable> revoke_in_table(const Arguments& arguments, client::DirectLink& root,
                                    const std::vector<Revoke>& orders) {
  return change_volume_table(arguments, root, [&](VolumeTable& now) {
    for (const Revoke& order : orders) {
      if (now.version > 0 && std::ranges::count(now.revocations, order) == 0)
        now.revocations.push_back(order);
    }
    return Status();
  });
}

Status revoke_in_other_volumes(const Arguments& arguments, client::DirectLink& root,
                               const std::vector<Revoke>& orders) {
  const auto table = revoke_in_table(arguments, root, orders);
  AHEAD_TRY(table);
  std::map<GroupId, Error> silent;
  const std::set<VolumeId> asleep = sleepers_that_have(arguments, root, table->version > 0);
  for (const VolumeEntry& volume : table->volumes) {
    if (volume.id == VolumeId::root || silent.contains(volume.group) || asleep.contains(volume.id))
      continue;
    if (!table->find_group(volume.group)) continue;  // it was half made when its group was removed
    const auto link = reach_as_administrator(arguments, volume.id);
    for (const Revoke& order : orders) {
      const auto reply = link ? (*link)->ask(order) : link.error();
      if (reply) continue;
      silent[volume.group] = reply.error();
      break;
    }
  }
  if (silent.empty()) return {};
  const auto& [group, why] = *silent.begin();
  return Error{why.code,
               concat("group ", group, " will hear of it only once it is back: ", why.message)};
}

Result<VolumeSurvey> VolumeSurvey::take(const Arguments& arguments, bool measures_load) {
  auto servers = client_addresses(arguments);
  AHEAD_TRY(servers);
  const auto tls = administrator_tls(authority_of(arguments));
  AHEAD_TRY(tls);
  Caller caller(*tls);
  VolumeSurvey survey;
  std::vector<std::string> answering;
  const auto ask_for_tables = [&](const std::vector<std::string>& asked) {
    auto tables = caller.ask_all(control_addresses(asked), server::cluster::ExchangeTables{}, 2s);
    for (size_t i = 0; i < tables.size(); i++) {
      if (tables[i]) answering.push_back(asked[i]);
      if (tables[i] && tables[i]->version > survey.table.version) survey.table = *tables[i];
    }
    return tables;
  };
  const auto tables = ask_for_tables(*servers);
  // This copy of the cluster's folder may be from before a group was added.
  std::vector<std::string> others;
  for (const GroupEntry& group : survey.table.groups) {
    std::ranges::copy_if(group.servers, std::back_inserter(others), [&](const std::string& one) {
      return std::ranges::count(*servers, one) == 0;
    });
  }
  ask_for_tables(others);
  if (answering.empty()) {
    return Error{EHOSTDOWN,
                 "no server answers" + (tables.empty() ? "" : ": " + tables[0].error().message)};
  }
  fill_in_if_empty(survey.table, *servers);

  const auto ask = [&] { return ask_for_statuses(caller, answering); };
  const Clock::time_point began = Clock::now();
  const Statuses before = ask();
  if (measures_load) std::this_thread::sleep_for(500ms);
  const std::chrono::duration<double> took = Clock::now() - began;
  const Statuses after = measures_load ? ask() : before;
  for (const auto& all : after) {
    if (all && !all->empty())
      survey.oldest_release = std::min(survey.oldest_release, all->front().newest_version);
  }
  for (const VolumeEntry& entry : survey.table.volumes) {
    survey.rows.push_back(row_for(survey.table, entry, answering, before, after, took.count()));
  }
  return survey;
}

void VolumeSurvey::excuse_waking(const VolumeSurvey& earlier) {
  if (std::ranges::none_of(rows, [](const Row& row) { return row.status.is_asleep; })) return;
  for (size_t id = 0; id < std::min(rows.size(), earlier.rows.size()); id++) {
    const Row& before = earlier.rows[id];
    if (!rows[id].state.starts_with("down") ||
        (before.sequencer.empty() && !before.status.is_asleep))
      continue;
    rows[id].state = "waking or falling asleep";
    rows[id].status.is_asleep = true;
  }
}

Status VolumeSurvey::check_served() const {
  for (const Row& row : rows) {
    const std::string path = "/" + row.entry.path;
    if (row.is_lost) return Error{ENOENT, path + " is lost"};
    if (!row.entry.is_attached) continue;
    if (row.status.is_closed) return Error{EAGAIN, path + " is closed: " + row.status.trouble};
    // Without a table, the group's own status has said that.
    if (row.sequencer.empty() && !row.status.is_asleep && table.version > 0)
      return Error{EAGAIN, path + " has no sequencer"};
  }
  return {};
}

void VolumeSurvey::print() const {
  size_t width = 8;
  for (const Row& row : rows) width = std::max(width, row.entry.path.size() + 1);
  const auto line = [&](const auto& id, const auto& path, const auto& group, const auto& sequencer,
                        const auto& files, const auto& size, const auto& load, const auto& busy,
                        const auto& state) {
    std::cout << std::left << std::setw(7) << id << ' ' << std::setw(width) << path << ' '
              << std::setw(5) << group << ' ' << std::setw(22) << sequencer << std::right
              << std::setw(10) << files << std::setw(11) << size << std::setw(9) << load
              << std::setw(6) << busy << "  " << state << '\n';
  };
  line("volume", "path", "group", "sequencer", "files", "size", "ops/s", "busy", "state");
  for (const Row& row : rows) {
    if (!is_listed(row.entry)) continue;
    line(uint32_t(row.entry.id), "/" + row.entry.path, row.entry.group,
         row.sequencer.empty() ? "-" : row.sequencer, row.status.inodes,
         format_size(row.status.content_bytes), uint64_t(row.operations_per_second),
         concat(int(100 * row.busy), "%"),
         row.state + (is_left_out(table, row.entry.id) ? "; scratch" : ""));
  }
}

void VolumeSurvey::print_json() const {
  auto all = nlohmann::ordered_json::array();
  for (const Row& row : rows) {
    if (!is_listed(row.entry)) continue;
    all.push_back(
        {{"volume", uint32_t(row.entry.id)},
         {"path", "/" + row.entry.path},
         {"group", row.entry.group},
         {"moving_to", row.entry.moving_to ? nlohmann::ordered_json(row.entry.moving_to) : nullptr},
         {"sequencer", row.sequencer.empty() ? nullptr : nlohmann::ordered_json(row.sequencer)},
         {"copies", row.copies},
         {"files", row.status.inodes},
         {"bytes", row.status.content_bytes},
         {"reserved_bytes", row.entry.reserved_bytes},
         {"operations_per_second", row.operations_per_second},
         {"mutations_per_second", row.mutations_per_second},
         {"fetches_per_second", row.fetches_per_second},
         {"busy", row.busy},
         {"scratch", is_left_out(table, row.entry.id)},
         {"state", row.state}});
  }
  std::cout << all.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
}

}  // namespace ahead::tools

#include "server/volumes/inquiry.h"

#include <unistd.h>

#include "base/log.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;
using cluster::rest;

constexpr auto kShortestPause = 10ms, kLongestPause = 500ms;
// An ordinary start waits for less, and has nothing to tell the operator.
constexpr auto kWorthSaying = 1s;

// Whether the root volume's row, which is the true table, is no newer than that version.
bool is_up_to_date(uint64_t version, const Resident& root) {
  if (!root.has_whole_log()) return false;
  const auto answer = root.with_server([&](Server&, Store& store) {
    const auto state = store.snapshot();
    return Result(state->get(volume_table_key()).value_or(VolumeTable{}).version <= version &&
                  state->sound());
  });
  return answer && *answer;
}

}  // namespace

void Inquiry::run(const Resident& base, std::stop_token stop) {
  if (!await_table(base, stop)) return;
  cluster::Caller caller(premises_.tls);
  WallKeeper keeper(premises_);
  std::string said;
  const auto began = Clock::now();
  for (auto pause = kShortestPause; is_in_doubt_ || (is_first_ && !has_heard_every_volume_);
       pause = std::min(2 * pause, kLongestPause)) {
    // A silent server must not slow the first rounds, and a distant or busy one needs long to
    // greet.
    ask(caller, *premises_.directory.table(), 300ms + 4 * pause);
    const auto table = premises_.directory.table();
    const bool is_stale =
        table->version == 0 || (is_first_ && !is_up_to_date(table->version, base));
    const GroupId silent = is_stale ? kFirstGroup : silent_group(*table);
    if (silent == 0) has_heard_every_group_ = true;
    // One that is half made may have been finished in the lost time.
    const auto has_answered = [&](const VolumeEntry& volume) {
      return volume.id == VolumeId::root || !table->find_group(volume.group) ||
             sequencers_heard_.contains(volume.id);
    };
    has_heard_every_volume_ =
        has_heard_every_group_ && std::ranges::all_of(table->volumes, has_answered);

    take_operators_word();
    if (!may_open_volumes_ && silent == 0) pause = kShortestPause;
    std::string awaited = prove_table(*table, silent);
    if (awaited.empty()) awaited = prove_ghosts(*table, keeper);
    if (awaited.empty()) is_in_doubt_ = false;
    if (is_in_doubt_ && Clock::now() > began + kWorthSaying &&
        std::exchange(said, awaited) != awaited) {
      log_warning(
          awaited, ", which may know of changes that this group has lost",
          premises_.node ? "" : ". If this disk is its latest, say so: touch " + vouch_file_);
    }
    if (!rest(stop, pause)) return;
  }
}

// Returns false if it was stopped. Without a table there is only the root volume, and nobody to
// ask.
bool Inquiry::await_table(const Resident& base, std::stop_token stop) {
  Result<Position> founded_on = Position{0};
  while (premises_.node && !(founded_on = premises_.node->founded_on())) {
    if (!rest(stop, 10ms)) return false;
  }
  is_founding_ = *founded_on > 0;
  may_serve_root_ = !is_founding_;
  is_in_doubt_ = is_founding_ || !premises_.node;
  may_open_volumes_ = !is_in_doubt_;
  while (premises_.directory.table()->version == 0) {
    take_operators_word();
    if (is_first_ && is_up_to_date(0, base)) {
      began_without_table_ = may_serve_root_ = may_open_volumes_ = true;
      is_in_doubt_ = false;
    }
    if (!rest(stop, began_without_table_ || !is_first_ ? 100ms : 10ms)) return false;
  }
  return true;
}

std::string Inquiry::prove_table(const VolumeTable& table, GroupId silent) {
  if (may_open_volumes_) return "";
  if (silent != 0) {
    return concat(may_serve_root_ ? "it holds its volumes back" : "it serves nothing",
                  " until it has heard from group ", silent);
  }
  for (const VolumeEntry& volume : table.volumes) {
    doubted_[static_cast<size_t>(volume.id)] =
        volume.id != VolumeId::root && volume.group == premises_.config.group;
  }
  may_serve_root_ = may_open_volumes_ = true;
  return "";
}

std::string Inquiry::prove_ghosts(const VolumeTable& table, WallKeeper& keeper) {
  std::string awaited;
  for (const VolumeEntry& volume : table.volumes) {
    if (!doubts_ghosts_of(volume.id)) continue;
    const auto knows_of_deletion = [&] {
      const auto resident = find_resident_(volume.id);
      return !volume.is_deleted() || (resident && keeper.knows_if_nameless(table, *resident));
    };
    if (volume.group == premises_.config.group &&
        (!keeper.erase_outdated_names(table, volume, find_resident_) || !knows_of_deletion())) {
      awaited = concat("it keeps users out of /", volume.path, " until it agrees with the table");
      continue;
    }
    const auto differs = [&](Ino folder) {
      return !keeper.is_ghost_true(volume, folder, find_resident_);
    };
    const auto folder = volume.group == premises_.config.group
                            ? std::ranges::find_if(volume.above, differs)
                            : volume.above.end();
    if (folder == volume.above.end()) {
      doubted_[static_cast<size_t>(volume.id)] = false;
    } else if (awaited.empty()) {
      const VolumeEntry* const above = table.find(volume_of(*folder));
      AHEAD_CHECK(above);
      awaited = concat("it keeps users out of /", volume.path, " until it agrees with /",
                       above->path, " on group ", above->group);
    }
  }
  return awaited;
}

// A word that is not needed is taken too, so that it holds for no later start.
void Inquiry::take_operators_word() {
  if (premises_.node || ::unlink(vouch_file_.c_str()) != 0) return;
  log_warning("taking the operator's word that this disk is the latest");
  for (std::atomic<bool>& is_doubted : doubted_) is_doubted = false;
  may_open_volumes_ = true;
}

// A later group puts back what the first has lost only when it adopts the first one's table (see
// salvage.h), which may be the newest by its version and yet lack a move. So that is offered.
void Inquiry::ask(cluster::Caller& caller, const VolumeTable& table,
                  std::chrono::milliseconds patience) {
  std::vector<std::string> servers, answering;
  for (const GroupEntry& group : table.groups)
    std::ranges::copy(group.servers, std::back_inserter(servers));
  std::string roots_sequencer;
  const auto statuses = caller.ask_all(control_addresses(servers), cluster::AskVolumes{}, patience);
  for (size_t i = 0; i < servers.size(); i++) {
    if (!statuses[i]) continue;
    // A peer may have dropped this very table, as one from before a new founding.
    if (!is_first_ || std::ranges::count(table.servers_of(VolumeId::root), servers[i]) == 0)
      answering.push_back(servers[i]);
    for (const VolumeStatus& volume : *statuses[i]) {
      highest_lease_ = std::max(highest_lease_.load(), volume.highest_lease);
      if (!volume.is_sequencer && !volume.is_asleep) continue;
      sequencers_heard_[volume.id] = volume;
      if (volume.id == VolumeId::root && !volume.is_closed) roots_sequencer = servers[i];
    }
  }
  cluster::ExchangeTables question{table.version};
  // Release 0.2 says nothing of a table that is no newer than the one in the question.
  if (is_first_ && table.version > 0) question = {table.version - 1, table};
  const auto tables = caller.ask_all(control_addresses(answering), question, patience);
  for (size_t i = 0; i < tables.size(); i++) {
    if (!tables[i]) continue;
    adopt_(*tables[i]);
    versions_heard_[answering[i]] = tables[i]->version;
    has_heard_root_ |= answering[i] == roots_sequencer;
  }
}

// One server of a group is not enough: it may have been down while the others took a volume.
GroupId Inquiry::silent_group(const VolumeTable& table) const {
  if (!is_first_) return has_heard_root_ ? 0 : kFirstGroup;
  for (const GroupEntry& group : table.groups) {
    const size_t heard = std::ranges::count_if(group.servers, [&](const std::string& server) {
      return versions_heard_.contains(server) && versions_heard_.at(server) >= table.version;
    });
    if (group.id != kFirstGroup && heard <= group.servers.size() / 2) return group.id;
  }
  return 0;
}

}  // namespace ahead::server::volumes

#include "server/volumes/inquiry.h"

#include <unistd.h>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "server/cluster/incarnation_file.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;
using cluster::rest;

constexpr auto kAnswerWithin = 300ms;

bool has_no_table_by(const Resident& base, Position position) {
  const auto has_none = base.with_server([&](Server&, Store& store) {
    return Result(store.applied() >= position && !store.latest().get(volume_table_key()) &&
                  store.latest().sound());
  });
  return has_none && *has_none;
}

// Only that group can put right a ghost of such a folder that has gone back in time.
bool holds_folder_above(const VolumeTable& table, GroupId group, GroupId below) {
  const auto is_held = [&](Ino folder) {
    const VolumeEntry* const volume = table.find(volume_of(folder));
    return volume && volume->group == group;
  };
  return std::ranges::any_of(table.volumes, [&](const VolumeEntry& volume) {
    return volume.group == below && volume.is_attached &&
           std::ranges::any_of(volume.above, is_held);
  });
}

}  // namespace

void Inquiry::run(const Resident& base, std::stop_token stop) {
  Result<Position> founded_on = Position{0};
  while (premises_.node && !(founded_on = premises_.node->founded_on())) {
    if (!rest(stop, 10ms)) return;
  }
  const bool is_first = premises_.config.group == kFirstGroup, must_hear_all = *founded_on > 0;
  const bool is_in_doubt = premises_.directory.table()->version > 0 && doubts_its_disk();
  may_serve_stored_volumes_ = !is_in_doubt;
  while (premises_.directory.table()->version == 0) {
    if (!must_hear_all || (is_first && has_no_table_by(base, *founded_on))) may_serve_ = true;
    if (!rest(stop, may_serve_ ? 100ms : 10ms)) return;
  }
  if (!is_first && !must_hear_all) may_serve_ = true;
  if (!is_first && may_serve_ && !is_in_doubt) return void(take_operators_word());

  cluster::Caller caller(premises_.tls);
  GroupId said = 0;
  for (auto pause = 20ms;; pause = std::min(2 * pause, 1000ms)) {
    ask(caller, *premises_.directory.table());
    const auto table = premises_.directory.table();
    const GroupId silent = silent_group(*table);
    has_heard_every_group_ = silent == 0;
    if (silent == 0 || !must_hear_all) may_serve_ = true;
    if (take_operators_word()) was_vouched_for_ = true;
    if (was_vouched_for_ || silent == 0) may_serve_stored_volumes_ = true;
    if (!(may_serve_ && may_serve_stored_volumes_) && std::exchange(said, silent) != silent) {
      log_warning(may_serve_ ? "it holds its volumes back" : "it serves nothing",
                  " until it has heard from group ", silent,
                  ", which may know of changes that this group has lost",
                  may_serve_ ? ". If this disk is its latest, say so: touch " + vouch_file_ : "");
    }
    const auto has_answered = [&](const VolumeEntry& volume) {
      // One that is half made may have been finished in the lost time.
      return volume.id == VolumeId::root || !table->find_group(volume.group) ||
             volumes_heard_.contains(volume.id);
    };
    has_heard_every_volume_ = silent == 0 && std::ranges::all_of(table->volumes, has_answered);
    if (is_first ? has_heard_every_volume_.load() : silent == 0) return;
    if (!rest(stop, pause)) return;
  }
}

// A word that is not needed is taken too, so that it holds for no later start.
bool Inquiry::take_operators_word() const {
  if (premises_.node || ::unlink(vouch_file_.c_str()) != 0) return false;
  log_warning("taking the operator's word that this disk is the latest");
  return true;
}

bool Inquiry::doubts_its_disk() const {
  if (premises_.node) return false;
  if (premises_.config.group == kFirstGroup) return true;
  const auto noted = read_file(birth_file_);
  if (!noted) return noted.error().code != ENOENT;  // an older release wrote none
  const auto birth = cluster::birth_of(folder_);
  return !birth || encode(*birth) != *noted;
}

// It serves the root volume meanwhile, so its table may be the newest and yet lack a move. A group
// puts that back only when it adopts the table: see salvage.h.
bool Inquiry::needs_its_table_checked() const {
  return !premises_.node && premises_.config.group == kFirstGroup && !may_serve_stored_volumes_;
}

Status Inquiry::note_birth() const {
  if (premises_.node) return {};
  const auto birth = cluster::birth_of(folder_);
  AHEAD_TRY(birth);
  return replace_file(birth_file_, encode(*birth));
}

void Inquiry::ask(cluster::Caller& caller, const VolumeTable& table) {
  std::vector<std::string> addresses, answering;
  std::vector<GroupId> groups;
  for (const GroupEntry& group : table.groups) {
    std::ranges::copy(control_addresses(group.servers), std::back_inserter(addresses));
    groups.resize(addresses.size(), group.id);
  }
  cluster::ExchangeTables question{table.version};
  // Release 0.2 says nothing of a table that is no newer than the one in the question.
  if (needs_its_table_checked()) question = {table.version - 1, table};
  const auto tables = caller.ask_all(addresses, question, kAnswerWithin);
  for (size_t i = 0; i < tables.size(); i++) {
    if (!tables[i]) continue;
    adopt_(*tables[i]);
    versions_heard_[groups[i]] = std::max(versions_heard_[groups[i]], tables[i]->version);
    answering.push_back(addresses[i]);
  }
  for (const auto& all : caller.ask_all(answering, cluster::AskVolumes{}, kAnswerWithin)) {
    for (const VolumeStatus& volume : all ? *all : std::vector<VolumeStatus>()) {
      highest_lease_ = std::max(highest_lease_.load(), volume.highest_lease);
      if (volume.is_sequencer) volumes_heard_.insert(volume.id);
    }
  }
}

GroupId Inquiry::silent_group(const VolumeTable& table) const {
  const GroupId own = premises_.config.group;
  for (const GroupEntry& group : table.groups) {
    const bool matters =
        own == kFirstGroup || group.id == kFirstGroup || holds_folder_above(table, group.id, own);
    if (group.id == own || !matters) continue;
    const auto heard = versions_heard_.find(group.id);
    if (heard == versions_heard_.end()) return group.id;
    if (needs_its_table_checked() && heard->second < table.version) return group.id;
  }
  return 0;
}

}  // namespace ahead::server::volumes

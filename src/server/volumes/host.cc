#include "server/volumes/host.h"

#include <fcntl.h>
#include <unistd.h>

#include <set>

#include "base/clock.h"
#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "base/program.h"
#include "server/cluster/checksum.h"
#include "server/cluster/log_recovery.h"
#include "server/store/history.h"
#include "server/volumes/mover.h"
#include "server/volumes/own_volumes.h"
#include "server/volumes/reception.h"
#include "server/volumes/salvage.h"
#include "server/volumes/wall_keeper.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;
using cluster::rest;
using Role = Resident::Role;

bool exists(const std::string& path) { return ::access(path.c_str(), F_OK) == 0; }

// Beside those that the ports leave free, and a few clients'. A volume takes about 14 when it is
// empty, and a client may have two connections to each.
bool has_descriptors_for_a_volume(size_t volumes) {
  const size_t needed = 40 + 2 * (volumes + 1);
  const Fd lowest_free(::open("/", O_PATH | O_CLOEXEC));
  const size_t all = most_descriptors();
  return lowest_free && lowest_free.get() + needed + std::min(all / 8, kSpareDescriptors) < all;
}

// An old copy of a volume is of no use if it ends with the freeze from which the present one began.
// Otherwise a mere change of the table must not erase a locked snapshot.
bool must_be_kept(const std::string& folder, const VolumeEntry& present, bool is_in_doubt) {
  const auto store = Store::open(folder + "/store", kMiB);
  if (!store) return is_in_doubt;
  const State& state = (*store)->latest();
  if ((*store)->applied() == present.first_position && state.get(freeze_key())) return false;
  return is_in_doubt ||
         std::ranges::any_of(list_snapshots(state).snapshots, &VolumeSnapshot::is_locked);
}

}  // namespace

Host::Host(ServerConfig config, std::optional<cluster::ClusterConfig> cluster,
           std::shared_ptr<Tls> tls)
    : sleep_({config.sleep_after, config.awake_volumes}),
      premises_{std::move(config), std::move(cluster), std::move(tls), *this,
                std::bind_front(&Host::fail, this)} {}

Status Host::run(std::stop_token stop) {
  AHEAD_TRY(open());
  // Holding the port shows that no other process is this server.
  Reception reception(premises_,
                      {.control = std::bind_front(&Host::control, this),
                       .is_served = std::bind_front(&Host::is_served, this),
                       .wake = std::bind_front(&Host::wake, this, Sleep::Asker::client)});
  AHEAD_TRY(reception.open());
  const auto base = std::make_shared<Resident>(premises_, VolumeEntry{}, Role::base);
  {
    const std::lock_guard lock(mutex_);
    base_ = base;
  }
  std::jthread inquiry([&](std::stop_token ending) {
    pthread_setname_np(pthread_self(), "inquiry");
    inquiry_.run(*base, ending);
  });
  std::jthread errands([&](std::stop_token ending) {
    pthread_setname_np(pthread_self(), "volumes");
    if (premises_.config.group != kFirstGroup) return keep_asking_for_table(ending);
    std::optional<Mover> mover;  // a server that never moves a volume needs no thread for it
    Clock::time_point last_turn;
    for (bool moves = false; rest(ending, moves ? 20ms : 100ms);) {
      mend_true_table();
      moves = std::ranges::any_of(table()->volumes, &VolumeEntry::moving_to);
      if (moves && !mover) mover.emplace(premises_, *base, std::bind_front(&Host::adopt, this));
      if (moves) mover->turn();
      if (moves) last_turn = Clock::now();
      // Its last messages are out by then, and it has links to copies that are gone.
      if (Clock::now() > last_turn + 2s) mover.reset();
    }
  });
  std::jthread walls(std::bind_front(&Host::keep_walls, this));
  std::jthread ghosts(std::bind_front(&Host::keep_ghosts_true, this));
  std::jthread schedules(std::bind_front(&Host::keep_schedules, this));
  std::jthread sleep(std::bind_front(&Host::keep_comparing_sleep, this));
  std::jthread fence;
  if (premises_.config.standby)
    fence = std::jthread(std::bind_front(&MainSite::keep_halting_former_site, &site_));
  const Status kept = keep_residents(stop);

  ending_.request_stop();
  schedules.request_stop();
  sleep.request_stop();
  inquiry.request_stop();
  errands.request_stop();
  walls.request_stop();
  ghosts.request_stop();
  Residents all = residents();
  all[""] = base;
  for (const auto& [name, resident] : all) resident->stop();
  for (const auto& [name, resident] : all) {
    while (!resident->has_ended()) std::this_thread::sleep_for(2ms);
  }
  const std::lock_guard lock(mutex_);
  return kept ? failure_ : kept;  // a volume's last flush may have failed
}

Status Host::open() {
  const ServerConfig& config = premises_.config;
  if (!premises_.cluster && exists(config.data + "/cluster")) {
    return Error{EINVAL, config.data + " belongs to a cluster, but there is no [cluster] table"};
  }
  const bool may_found = exists(config.data + "/" + cluster::kFoundFile);
  if (!premises_.cluster && !may_found && !exists(config.data + "/store/CURRENT") &&
      !exists(config.data + "/log/saved")) {
    return Error{
        ENOENT,
        concat(
            config.data,
            " is empty: is its disk mounted? To start afresh, as for a restore, create the file '",
            cluster::kFoundFile, "' in it")};
  }
  AHEAD_TRY(site_.open());
  AHEAD_TRY(claim_volumes_folder(config.data));
  if (premises_.cluster) AHEAD_TRY(cluster::prepare_new_founding(config.data, *premises_.cluster));
  if (premises_.cluster && may_found) AHEAD_TRY(take_over_from_single_server());
  if (premises_.cluster && exists(config.data + "/log")) {
    return Error{EINVAL, config.data + " has a single server's log: see docs/operate/cluster.md"};
  }
  if (const auto saved = read_file(folder_ + "/table")) {
    const auto table = cluster::decode_checksummed<VolumeTable>(*saved, folder_ + "/table");
    if (table) adopt(*table);
    if (!table) log_warning(table.error().message, ", so it waits for another server's");
  }
  table_at_start_ = table();
  AHEAD_TRY(site_.check_is_not_superseded());
  if (config.group != kFirstGroup) ask_for_missed_revocations();
  AHEAD_TRY(failure_);
  if (!premises_.cluster) return {};
  auto node = cluster::Node::start({*premises_.cluster, config.data, config.credentials,
                                    config.listen, premises_.tls, premises_.failed, nullptr,
                                    std::bind_front(&Sleep::answer, &sleep_)});
  AHEAD_TRY(node);
  premises_.node = std::move(*node);
  return {};
}

// The root volume's log goes last, since it shows that there is something to do.
Status Host::take_over_from_single_server() {
  const std::string &data = premises_.config.data, path = folder_ + "/table";
  const cluster::Membership founders = premises_.cluster->membership();
  if (const auto saved = read_file(path); saved && exists(data + "/log")) {
    auto table = cluster::decode_checksummed<VolumeTable>(*saved, path);
    if (table && cluster::reinstate(*table, founders))
      AHEAD_TRY(replace_file(path, cluster::encode_checksummed(*table)));
  }
  const auto names = exists(folder_) ? list_folder(folder_) : std::vector<std::string>();
  AHEAD_TRY(names);
  for (const std::string& name : *names)
    AHEAD_TRY(cluster::absorb_local_log(folder_ + "/" + name, founders));
  return cluster::absorb_local_log(data, founders);
}

// None of this waits for the other servers, which an administrator may have yet to start.
bool Host::has_started() const {
  return (!premises_.node || premises_.node->has_checked_etcd()) &&
         base_->with_server([](Server&, Store&) { return Status(); });
}

Status Host::keep_residents(std::stop_token stop) {
  // systemd would kill a server that replays a long log, or copies a store, before it is ready.
  const auto ready_by = Clock::now() + 45s;
  bool is_ready = false;
  std::shared_ptr<const VolumeTable> saved = table_at_start_;
  bool serves_root = false, has_finished_founding = false;
  for (auto next_tidying = Clock::now(); !stop.stop_requested();) {
    if (!is_ready && (is_ready = has_started() || Clock::now() > ready_by)) announce_ready();
    // These come first, so that the table below is as new.
    const bool may_serve_root = inquiry_.may_serve_root(), may_serve = inquiry_.may_open_volumes();
    const bool is_proven = !inquiry_.is_in_doubt();
    if (premises_.config.group == kFirstGroup) read_true_table();
    // It is saved before any folder is made or removed for its sake.
    if (const auto newest = table(); newest != saved) {
      AHEAD_TRY(make_folder(folder_));
      AHEAD_TRY(replace_file(folder_ + "/table", cluster::encode_checksummed(*newest)));
      saved = newest;
      for (const auto& [name, resident] : residents()) {
        std::ignore = resident->with_server(
            [](Server& server, Store&) { return server.note_table(), Status(); });
      }
    }
    if (may_serve_root && !std::exchange(serves_root, true)) {
      std::ignore =
          base_->with_server([](Server& server, Store&) { return server.note_table(), Status(); });
    }
    if (premises_.node && is_proven && !awaits_revocations() &&
        !std::exchange(has_finished_founding, true))
      AHEAD_TRY(premises_.node->finish_founding());
    if (may_serve) match(*saved);
    if (may_serve && saved->version > 0 && Clock::now() >= next_tidying) {
      remove_obsolete(*saved);
      next_tidying = Clock::now() + 1s;
    }

    const bool is_settled =
        may_serve && has_asked_for_table_ && std::ranges::all_of(residents(), [](const auto& one) {
          return one.second->has_caught_up();
        });
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, is_settled ? 100ms : 5ms, [&] {
      return !failure_ || table_ != saved || std::exchange(has_news_of_sleep_, false);
    });
    AHEAD_TRY(failure_);
  }
  return {};
}

void Host::read_true_table() {
  const bool is_left_behind = premises_.node && premises_.node->started_in_this_founding() == false;
  if (is_left_behind && !std::exchange(has_dropped_table_, true)) {
    // The new founding may have no table at all with which to replace this one.
    const std::lock_guard lock(mutex_);
    table_ = std::make_shared<VolumeTable>();
  }
  const FoundingId founding = this->founding();
  VolumeTable read;
  bool knows_table = false, is_of_founding = has_logged_founding_,
       awaits = store_awaits_revocations_;
  // An empty or old store has no table, or an old one, and so does one that cannot be read.
  std::ignore = base_->with_server([&](Server&, Store& store) {
    const bool is_current = !premises_.node || premises_.node->has_caught_up();
    const auto state = store.snapshot();
    if (const auto row = state->get(volume_table_key())) read = *row;
    const bool has_founding = founding == state->get(lineage_key()).value_or(LineageRow{}).founding;
    const auto share = state->get(share_key());
    // The store from before the founding may be the longer one, and so seem to have caught up.
    knows_table = is_current && (has_founding || !is_left_behind) && state->sound();
    if (share && state->sound()) {
      awaits = share->awaits_revocations;
      is_of_founding |= is_current && has_founding;
    }
    return Status();
  });
  if (knows_table || !is_left_behind) adopt(read);
  // Only now, so that whoever hears that users are admitted finds the revocations in the table.
  store_awaits_revocations_ = awaits;
  has_logged_founding_ = is_of_founding;
  if (knows_table) has_asked_for_table_ = true;
}

// The first entry of a new founding says whether it does.
bool Host::awaits_revocations() const {
  if (premises_.config.group != kFirstGroup || !premises_.cluster) return false;
  return (inquiry_.is_founding() && !has_logged_founding_) || store_awaits_revocations_;
}

// A client dials these only when it finds no sequencer, and so finds a standby that is promoted.
std::vector<std::string> Host::members() const {
  std::vector<std::string> all =
      premises_.node ? premises_.node->client_addresses_heard() : std::vector<std::string>();
  const auto known = table();
  if (!known->sites) return all;
  for (const GroupEntry& group : known->sites->standby) {
    if (group.id == premises_.config.group)
      std::ranges::copy(group.servers, std::back_inserter(all));
  }
  return all;
}

std::string_view Host::why_closed(VolumeId volume) const {
  if (site_.is_closed()) return "its site is handing the share over to the standby";
  if (awaits_revocations())
    return "it has been founded again, and admits no user until `ahead user list` has been run";
  // Its disk may be empty or old, and not show that the others are waiting for that.
  if (premises_.config.group == kFirstGroup && !has_logged_founding_ && !votes())
    return "it has yet to catch up with its group";
  if (volume != VolumeId::root && !inquiry_.may_open_volumes())
    return "it has yet to hear from another group since it started: see its log";
  if (inquiry_.doubts_ghosts_of(volume))
    return "it has yet to agree with the volumes above on who may pass their folders";
  return {};
}

void Host::match(const VolumeTable& table) {
  const std::set<VolumeId> open = volumes_to_open(table);
  std::map<std::string, std::pair<const VolumeEntry*, Role>> wanted;
  bool have_all_caught_up = has_asked_for_table_;
  for (const VolumeEntry& entry : table.volumes) {
    if (entry.id == VolumeId::root) continue;
    if (open.contains(entry.id)) {
      wanted[name_of(entry.id, entry.generation)] = {&entry, Role::serving};
    } else if (entry.group == premises_.config.group) {
      have_all_caught_up &= sleep_.is_current(entry.id);
    } else if (entry.moving_to == premises_.config.group) {
      wanted[name_of(entry.id, entry.next_generation)] = {&entry, Role::arriving};
    }
  }
  Residents present = residents();
  std::erase_if(present, [&](const auto& one) {
    const auto& [name, resident] = one;
    if (!wanted.contains(name) || wanted[name].second != resident->role()) resident->stop();
    if (!resident->has_ended()) return false;
    if (const auto has_done_chores = sleep_.is_dozing(resident->volume()))
      leave_note(*resident, *table.find(resident->volume()), *has_done_chores);
    return true;
  });
  const bool looks_at_use = Clock::now() >= next_look_at_use_;
  if (looks_at_use) next_look_at_use_ = Clock::now() + 90ms;
  for (const auto& [name, wish] : wanted) {
    const auto& [entry, role] = wish;
    // An earlier resident of the volume has its route, or its store, until it has ended.
    const auto is_of_it = [id = entry->id](const auto& one) { return one.second->volume() == id; };
    if (!present.contains(name) && std::ranges::none_of(present, is_of_it) &&
        can_start_another(present)) {
      present[name] = std::make_shared<Resident>(premises_, *entry, role, sleep_.slept(entry->id));
    }
    if (role != Role::serving) continue;
    const bool is_there = present.contains(name);
    have_all_caught_up &=
        (is_there && present[name]->has_caught_up()) || sleep_.is_current(entry->id);
    if (is_there && looks_at_use) watch_for_idleness(*present[name]);
  }
  if (looks_at_use) share_out_room(table, present);
  if (premises_.node) premises_.node->set_guests(wanted.size(), have_all_caught_up);
  const std::lock_guard lock(mutex_);
  residents_.swap(present);
}

bool Host::can_start_another(const Residents& present) {
  const size_t starting = std::ranges::count_if(present, [](const auto& one) {
    return one.second->role() == Role::serving &&
           !one.second->with_server([](Server&, Store&) { return Status(); });
  });
  if (cluster::has_descriptors_to_start(starting + 1)) return true;
  if (starting == 0 && Clock::now() > next_word_of_descriptors_) {
    log_warning("it has too many files open to start another volume, and waits: raise its limit");
    next_word_of_descriptors_ = Clock::now() + 10s;
  }
  return false;
}

// Only what the table shows to be past goes, so a server with an old table removes nothing in use.
void Host::remove_obsolete(const VolumeTable& table) {
  const Residents present = residents();
  for (const auto& [name, resident] : present) resident->lender().take_back_abandoned();
  base_->lender().take_back_abandoned();
  const auto names = list_folder(folder_);
  for (const std::string& name : names ? *names : std::vector<std::string>()) {
    uint32_t id = 0, generation = 0;
    if (std::sscanf(name.c_str(), "volume-%u-%u", &id, &generation) != 2) continue;
    const VolumeEntry* const entry = table.find(VolumeId{id});
    if (!entry || present.contains(name) || generation == entry->generation) continue;
    if (generation >= entry->next_generation + (entry->moving_to == 0)) continue;
    if (premises_.node && (!premises_.node->votes() || !premises_.node->erase_log_of_guest(name)))
      continue;
    if (generation < entry->generation &&
        must_be_kept(folder_ + "/" + name, *entry, !premises_.node || entry->is_disputed)) {
      const std::string aside = concat(folder_, "/set-aside-", name, "-", wall_time() / 1ms);
      log_warning("volume /", entry->path, " is on group ", entry->group,
                  ", which may lack what this copy has, so that is now ", aside,
                  ": delete it when you like");
      if (const Status renamed = rename_path(folder_ + "/" + name, aside); !renamed)
        log_warning(renamed.error().message);
      continue;
    }
    log_info("removing ", name, ", since volume /", entry->path, " is on group ", entry->group);
    if (const Status removed = remove_tree(folder_ + "/" + name); !removed)
      log_warning(removed.error().message);
  }
}

// The root volume's row is behind another group's copy only if that volume has gone back in time.
// It names one server for a cluster if a single server has been turned into that.
void Host::mend_true_table() {
  if (table()->version == 0) return;
  std::ignore = base_->with_server([&](Server& server, Store& store) -> Status {
    if (server.office() == Epoch::none) return {};
    VolumeTable known = *table();
    if (known.version > store.latest().get(volume_table_key()).value_or(VolumeTable{}).version) {
      AHEAD_TRY(server.manage(ManageVolumes{WriteVolumeTable{known, true}}));
    }
    const auto group = std::ranges::find(known.groups, kFirstGroup, &GroupEntry::id);
    if (!premises_.node || group == known.groups.end() || group->servers.size() > 1) return {};
    group->servers = premises_.node->client_addresses();
    known.version++;
    if (group->servers.size() > 1) AHEAD_TRY(server.manage(ManageVolumes{WriteVolumeTable{known}}));
    return {};
  });
}

void Host::keep_walls(std::stop_token stop) {
  pthread_setname_np(pthread_self(), "walls");
  WallKeeper keeper(premises_);
  for (bool is_busy = false; rest(stop, is_busy ? 10ms : table()->version > 0 ? 100ms : 1s);) {
    is_busy = table()->version > 0 && keeper.turn(*base_);
    if (premises_.config.group == kFirstGroup) keeper.catch_up_with_revocations(*base_);
    for (const auto& [name, resident] : residents()) {
      keeper.catch_up_with_revocations(*resident);
      is_busy |= keeper.turn(*resident);
    }
  }
}

// It has a thread of its own, since it waits for groups that are down.
void Host::keep_ghosts_true(std::stop_token stop) {
  pthread_setname_np(pthread_self(), "ghosts");
  WallKeeper keeper(premises_);
  while (rest(stop, 1s)) {
    keeper.note_sleepers();
    keeper.compare_ghosts(*base_, stop);
    for (const auto& [name, resident] : residents()) {
      keeper.compare_ghosts(*resident, stop);
      if (!stop.stop_requested()) keeper.knows_if_nameless(*table(), *resident);
    }
  }
}

// Its own group's servers are asked too, so that one that has lost its disk can catch up while the
// first group is down.
void Host::keep_asking_for_table(std::stop_token stop) {
  cluster::Caller caller(premises_.tls);
  for (size_t turn = 0; rest(stop, has_asked_for_table_ ? 100ms : 10ms); turn++) {
    const auto known = table();
    std::set servers(premises_.config.known_servers.begin(), premises_.config.known_servers.end());
    for (const GroupEntry& group : known->groups) {
      if (group.id != kFirstGroup && group.id != premises_.config.group) continue;
      servers.insert(group.servers.begin(), group.servers.end());
    }
    const std::string address =
        control_address_of(*std::next(servers.begin(), turn % servers.size()));
    const auto answer =
        std::move(caller.ask_all({address}, cluster::ExchangeTables{known->version}, 500ms)[0]);
    if (answer) adopt(*answer);
    // The first group may have lost the very entry that added this one.
    if (answer && answer->version < known->version)
      caller.ask_all({address}, cluster::ExchangeTables{known->version, *known}, 500ms);
    if (answer && table()->version > 0) has_asked_for_table_ = true;
  }
}

// Before any port is open, or a user who was revoked while this group was down would get in first.
// The group must also start while the first one is down, so this is tried only once. Any
// other group may know of a move that this one's disk is too old for.
void Host::ask_for_missed_revocations() {
  std::set servers(premises_.config.known_servers.begin(), premises_.config.known_servers.end());
  const auto known = table();
  for (const GroupEntry& group : known->groups) {
    if (group.id == kFirstGroup || (!premises_.cluster && group.id != premises_.config.group))
      servers.insert(group.servers.begin(), group.servers.end());
  }
  cluster::Caller caller(premises_.tls);
  for (const auto& answer : caller.ask_all(control_addresses({servers.begin(), servers.end()}),
                                           cluster::ExchangeTables{known->version}, 2s)) {
    if (answer) adopt(*answer);
  }
}

void Host::adopt(const VolumeTable& table) {
  const GroupId group = premises_.config.group;
  std::optional<bool> is_of_this_founding = true;
  if (premises_.cluster) is_of_this_founding.reset();
  if (premises_.node) is_of_this_founding = premises_.node->started_in_this_founding();
  const std::lock_guard lock(mutex_);
  // Another site's table names other servers, and another history, whatever its version.
  if (table.sites && table_->version > 0 && table.site() != table_->site()) return;
  if (table.version == table_->version) {
    VolumeTable whole = *table_;
    whole.restore_dropped(table);
    if (encode(whole) == encode(*table_)) return;
    table_ = std::make_shared<VolumeTable>(std::move(whole));
    return changed_.notify_all();
  }
  // An answer that has only a version may be to a question about a table that has been dropped.
  if (table.version <= table_->version || table.volumes.empty()) return;
  if (const GroupEntry* const own = table.find_group(group);
      own && own->identity != 0 && own->identity != premises_.config.group_identity) {
    failure_ = Error{EEXIST, concat("group ", group,
                                    " is now other servers, whose server.toml has another "
                                    "group_identity: this one is out of the cluster")};
    return changed_.notify_all();
  }
  for (const Revoke& order : table.revocations) {
    if (order.is_of_server()) {
      premises_.tls->retire_servers({static_cast<uint32_t>(order.serial)});
    } else if (order.name.empty()) {
      premises_.tls->revoke(Serial{order.serial});
    } else {
      premises_.tls->revoke(order.name, order.generation);
    }
  }
  // A disk from before its group was founded again has no volumes to speak for.
  const auto merged = group != kFirstGroup && is_of_this_founding != false
                          ? salvage(table, *table_, group)
                          : std::nullopt;
  if (merged && !is_of_this_founding.has_value()) return;  // it will ask again
  if (merged) log_warning("group 1 has gone back in time, and is told what its table has lost");
  table_ = std::make_shared<VolumeTable>(merged.value_or(table));
  changed_.notify_all();
}

void Host::fail(Error why) {
  const std::lock_guard lock(mutex_);
  if (failure_) failure_ = std::move(why);
  changed_.notify_all();
}

std::shared_ptr<const VolumeTable> Host::table() const {
  const std::lock_guard lock(mutex_);
  return table_;
}

Host::Residents Host::residents() const {
  const std::lock_guard lock(mutex_);
  return residents_;
}

std::shared_ptr<const Resident> Host::find_resident(VolumeId volume) const {
  const std::lock_guard lock(mutex_);
  if (volume == VolumeId::root) return premises_.config.group == kFirstGroup ? base_ : nullptr;
  for (const auto& [name, resident] : residents_) {
    if (resident->volume() == volume && resident->role() == Role::serving) return resident;
  }
  return nullptr;
}

std::vector<VolumeStatus> Host::hosted() const {
  std::unique_lock lock(mutex_);
  Residents all = residents_;
  if (base_ && premises_.config.group == kFirstGroup) all[""] = base_;
  lock.unlock();
  std::vector<VolumeStatus> statuses;
  for (const auto& [name, resident] : all) statuses.push_back(resident->status());
  const bool lacks_descriptors = !has_descriptors_for_a_volume(statuses.size());
  for (VolumeStatus& closed : sleep_.statuses()) {
    if (!all.contains(name_of(closed.id, closed.generation))) statuses.push_back(std::move(closed));
  }
  const auto known = table();
  for (VolumeStatus& status : statuses) {
    status.lacks_descriptors = lacks_descriptors;
    status.newest_version = kNewestVersion;
    // A half-made volume stays closed for good once a folder above it has been removed.
    const VolumeEntry* const entry = known->find(status.id);
    const bool has_users = status.is_sequencer && (!entry || entry->is_attached);
    const std::string_view why = has_users ? why_closed(status.id) : "";
    status.is_closed = !why.empty();
    if (status.is_closed) status.trouble = why;
  }
  return statuses;
}

bool Host::is_served(VolumeId volume) const {
  // The first group's clients expect no answer from a server whose store is closed.
  if (volume == VolumeId::root) return premises_.config.group == kFirstGroup;
  return std::ranges::any_of(residents(), [&](const auto& one) {
    return one.second->volume() == volume &&
           one.second->with_server([](Server&, Store&) { return Status(); });
  });
}

}  // namespace ahead::server::volumes

#include "server/volumes/resident.h"

#include <unistd.h>

#include "base/durable.h"
#include "base/log.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;
using cluster::rest;

// The last flush is part of the users' pause, so little is left for it.
constexpr uint64_t kArrivalFlushBytes = 8 * kMiB;
// A server that has had everything within this time would have the rest at once.
constexpr auto kCloseBehind = 250ms;

}  // namespace

Resident::Resident(const Premises& premises, const VolumeEntry& entry, Role role)
    : premises_(premises),
      entry_(entry),
      role_(role),
      generation_(role == Role::arriving ? entry.next_generation : entry.generation),
      folder_(role == Role::base
                  ? premises.config.data
                  : premises.config.data + "/volumes/" + name_of(entry.id, generation_)),
      progress_{.id = entry.id,
                .generation = generation_,
                .is_arriving = role == Role::arriving,
                .trouble = "its store is not open yet"},
      thread_([this](std::stop_token stop) {
        const Status done = role_ == Role::arriving ? arrive(stop) : serve(stop);
        if (!done && role_ == Role::base) premises_.failed(done.error());
        if (!done && role_ != Role::base) {
          premises_.failed(
              {done.error().code, concat("volume /", entry_.path, ": ", done.error().message)});
        }
        has_ended_ = true;
      }) {}

bool Resident::has_caught_up() const {
  const std::shared_lock lock(mutex_);
  return server_ && (!node_ || node_->has_caught_up());
}

bool Resident::has_whole_log() const {
  const std::shared_lock lock(mutex_);
  if (!server_) return false;
  if (!premises_.node) return server_->office() != Epoch::none;
  return (node_ ? node_ : premises_.node.get())->has_caught_up();
}

VolumeStatus Resident::status() const {
  const std::shared_lock lock(mutex_);
  if (!server_) return progress_;
  // A follower's store lags, so it can speak only of a root that was made before it caught up.
  const bool has_caught_up = entry_.is_attached && node_ && node_->has_caught_up();
  VolumeStatus status = server_->status();
  const auto table = premises_.directory.table();
  const VolumeEntry* const now = table->find(entry_.id);
  status.is_lost = role_ == Role::serving &&
                   (has_caught_up || (status.is_sequencer && now && now->is_attached)) &&
                   !store_->latest().get(inode_key(root_of(entry_.id))) && store_->latest().sound();
  return status;
}

Status Resident::serve(std::stop_token stop) {
  cluster::Instance instance{premises_.config, premises_.tls, premises_.directory,
                             std::bind_front(&Resident::announce, this)};
  ServerConfig& config = instance.config;
  if (role_ == Role::base) {
    // In a later group it holds an empty share, which no client may take for the root volume.
    if (config.group != kFirstGroup) config.listen += "/group";
    if (!premises_.node) return cluster::serve_alone(instance, stop);
    return cluster::serve_in_cluster(instance, *premises_.node, stop);
  }

  config.listen = address_of(entry_.id, config.listen);
  config.data = folder_;
  config.metrics.clear();
  config.volume = entry_.id;
  config.generation = generation_;
  for (const char* left_over : {"/lent", "/incoming", "/outdated"}) {
    AHEAD_TRY(remove_tree(folder_ + left_over));
  }
  AHEAD_TRY(make_folder(folder_ + "/lent"));
  if (!premises_.node) return cluster::serve_alone(instance, stop);

  cluster::ClusterConfig peers = *premises_.cluster;
  peers.guest = {name_of(entry_.id, generation_), entry_.first_position, entry_.seat,
                 entry_.is_attached};
  const auto node = cluster::Node::start({.config = peers,
                                          .data = folder_,
                                          .credentials = config.credentials,
                                          .client_address = premises_.config.listen,
                                          .tls = premises_.tls,
                                          .failed = premises_.failed,
                                          .host = premises_.node.get()});
  AHEAD_TRY(node);
  const auto set_node = [this](cluster::Node* present) {
    const std::lock_guard lock(mutex_);
    node_ = present;
  };
  set_node(node->get());
  Status served = cluster::serve_in_cluster(instance, **node, stop);
  set_node(nullptr);
  return served;
}

void Resident::announce(Server* server, Store* store) {
  lender_.set_store(store);
  const std::lock_guard lock(mutex_);
  server_ = server;
  store_ = store;
  if (server) server->note_table();  // in case it has changed since the server looked
}

// Nothing here ends the server: a move that cannot go on says why, and can be given up.
Status Resident::arrive(std::stop_token stop) {
  cluster::Caller caller(premises_.tls);
  const std::string folder = folder_ + "/store";
  // The servers of this group begin with different ones of that group.
  size_t copies = static_cast<uint64_t>(premises_.tls->self().serial), follows = copies + 1;
  const auto next_source = [&](size_t& turn) {
    const std::vector<std::string> all = sources();
    return all.empty() ? "" : all[turn++ % all.size()];
  };
  while (const auto doubt = doubt_of_disk()) {
    say(*doubt);
    if (!rest(stop, 100ms)) return {};
  }
  bool has_store = ::access(folder.c_str(), F_OK) == 0;
  for (; !stop.stop_requested(); has_store = !has_store) {
    if (!has_store) {
      say("it is copying the store");
      for (Status copied; !(copied = copy_store(caller, next_source(copies), stop));) {
        say("it cannot copy the store: " + copied.error().message);
        if (!rest(stop, copied.error().code == ENOSPC ? 5s : 200ms)) return {};
      }
      continue;
    }
    const auto store = Store::open(folder, premises_.config.store_cache_bytes());
    if (!store) {
      say(store.error().message);
      rest(stop, 1s);
      continue;
    }
    is_verified_ = false;
    (*store)->mend_from(std::bind_front(&Resident::ask_sources_for, this));
    const std::jthread verifier([&](std::stop_token ending) { verify_copy(**store, ending); });
    // Copying again takes long, so every source is asked first.
    for (size_t refusals = 0; refusals < sources().size() && (*store)->latest().sound();) {
      const Status followed = follow(caller, next_source(follows), **store, stop);
      if (followed) return {};
      say("it cannot follow the log: " + followed.error().message);
      refusals += followed.error().code == ESTALE;
      if (!rest(stop, followed.error().code == ENOSPC ? 1s : 20ms)) return {};
    }
    if ((*store)->latest().sound()) continue;
    say("its copy is damaged, and no server that answers can mend it: see `ahead fsck`");
    rest(stop, 5s);
  }
  return {};
}

// A single server has the only copy, which must not lie beneath the mount point of a missing disk.
std::optional<std::string> Resident::doubt_of_disk() const {
  if (premises_.node) return std::nullopt;
  const auto table = premises_.directory.table();
  const std::vector<VolumeStatus> hosted = premises_.directory.hosted();
  for (const VolumeEntry& own : table->volumes) {
    if (own.id == VolumeId::root || own.group != premises_.config.group || !own.is_attached)
      continue;
    const auto status = std::ranges::find(hosted, own.id, &VolumeStatus::id);
    if (status == hosted.end() || !status->is_sequencer) return "it has yet to open /" + own.path;
    if (status->is_lost)
      return "its disk may not be mounted, since /" + own.path + " is lost: mend that first";
  }
  return std::nullopt;
}

// The sources delete their copies after the move, so this one counts only once it has been read
// through. That takes long, and the log must be followed meanwhile.
void Resident::verify_copy(Store& store, std::stop_token stop) {
  std::atomic<bool> gives_up = false;
  const std::stop_callback on_stop(stop, [&] { gives_up = true; });
  do {
    is_verified_ = verify(store, gives_up, std::bind_front(&Store::mend, &store)) && store.flush();
  } while (!is_verified_ && store.latest().sound() && rest(stop, 1s));
}

std::optional<std::string> Resident::ask_sources_for(const Hash& hash) const {
  cluster::Caller caller(premises_.tls);
  for (auto& bytes : caller.ask_all(sources(), cluster::GetChunk{hash}, 5s)) {
    if (bytes) return std::move(*bytes);
  }
  return std::nullopt;
}

// A store is replaced only if it lacks entries or is damaged, and only once another has arrived.
Status Resident::copy_store(cluster::Caller& caller, const std::string& source,
                            std::stop_token stop) {
  const std::string folder = folder_ + "/store", incoming = folder_ + "/incoming",
                    outdated = folder_ + "/outdated";
  const auto table = premises_.directory.table();
  const auto told = caller.ask_all({source}, cluster::ExchangeTables{table->version, *table}, 2s);
  AHEAD_TRY(told[0]);
  const cluster::Loan loan{
      .lender = caller.link_to(source),
      .borrower =
          static_cast<cluster::ServerId>(static_cast<uint64_t>(premises_.tls->self().serial)),
      .is_worth_waiting =
          [&] {
            return bool(caller.ask_all({source}, cluster::ExchangeTables{UINT64_MAX}, 2s)[0]);
          },
      .make_room = [&](uint64_t bytes) { return check_room(bytes); },
      .short_round = 1s};
  AHEAD_TRY(cluster::borrow_store(loan, incoming, stop));
  return cluster::supersede_store(folder, outdated, incoming);
}

// The volumes that are served here need the reserve: a store that cannot flush ends the server.
Status Resident::check_room(uint64_t bytes) const {
  if (!is_nearly_full(folder_, bytes)) return {};
  return Error{ENOSPC, "its disk has too little room"};
}

Status Resident::follow(cluster::Caller& caller, const std::string& source, Store& store,
                        std::stop_token stop) {
  Position durable = 0;
  uint64_t flushed_bytes = 0;
  Clock::time_point had_all;
  for (bool must_flush = true; !stop.stop_requested(); must_flush = false) {
    const cluster::GetEntries question{store.applied(), store.point().term};
    const auto entries = std::move(caller.ask_all({source}, question, 2s)[0]);
    if (!store.latest().sound()) return Error{EIO, "its copy is damaged"};
    AHEAD_TRY(entries);
    uint64_t bytes = 0;
    for (const std::string& entry : *entries) bytes += entry.size();
    if (!entries->empty()) {
      AHEAD_TRY(check_room(bytes));
      AHEAD_TRY(store.apply(store.applied() + 1, *entries, [&](const Entry& entry) {
        must_flush |= entry.rows.size() == 1 && table_of(entry.rows[0].key) == Table::freeze;
      }));
    }
    if (must_flush || store.bytes_applied() > flushed_bytes + kArrivalFlushBytes) {
      flushed_bytes = store.bytes_applied();
      const auto flushed = store.flush();
      AHEAD_TRY(flushed);
      durable = *flushed;
    }
    // Under load there is always a little more, so an answer that is not full counts as all.
    if (bytes < kBatchTargetBytes / 2) had_all = Clock::now();
    const bool can_serve = !premises_.node || premises_.node->votes();
    // A server of an older release may be down just now, and could never open this store.
    const FormatVersion needed =
        store.latest().get(share_key()).value_or(ShareRow{}).cluster_version();
    const FormatVersion common = premises_.node ? premises_.node->report().cluster_version : needed;
    {
      const std::lock_guard lock(mutex_);
      progress_.applied = store.applied();
      progress_.durable = is_verified_ && needed <= common ? durable : 0;
      progress_.trouble = !can_serve        ? "it has no vote in its group"
                          : needed > common ? concat("its group is still at version ", common)
                          : !is_verified_   ? "it is checking its copy"
                          : Clock::now() > had_all + kCloseBehind ? "it is catching up with the log"
                                                                  : "";
    }
    if (entries->empty()) rest(stop, 5ms);
  }
  return {};
}

std::vector<std::string> Resident::sources() const {
  return control_addresses(premises_.directory.table()->servers_of(entry_.id),
                           name_of(entry_.id, entry_.generation));
}

void Resident::say(const std::string& trouble) {
  const std::lock_guard lock(mutex_);
  progress_.durable = 0;  // until follow() says otherwise
  if (std::exchange(progress_.trouble, trouble) == trouble) return;
  log_info("volume /", entry_.path, " is moving here: ", trouble);
}

}  // namespace ahead::server::volumes

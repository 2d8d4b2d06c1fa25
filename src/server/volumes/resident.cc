#include "server/volumes/resident.h"

#include "base/durable.h"
#include "base/log.h"
#include "server/store/history.h"
#include "server/volumes/arrival.h"

namespace ahead::server::volumes {

Resident::Resident(const Premises& premises, const VolumeEntry& entry, Role role,
                   Sleep::Slept slept)
    : premises_(premises),
      entry_(entry),
      role_(role),
      slept_(slept),
      generation_(role == Role::arriving ? entry.next_generation : entry.generation),
      folder_(role == Role::base
                  ? premises.config.data
                  : premises.config.data + "/volumes/" + name_of(entry.id, generation_)),
      lender_(role == Role::base ? cluster::place_near_store(folder_ + "/store", folder_, "lent")
                                 : folder_ + "/lent"),
      progress_{.id = entry.id,
                .generation = generation_,
                .is_arriving = role == Role::arriving,
                .trouble = "its store is not open yet"},
      thread_([this](std::stop_token stop) {
        const Status done = role_ == Role::arriving ? arrive(stop) : serve(stop);
        if (!done) last_words_.reset();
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

bool Resident::is_lending() const {
  const auto has_loans = [](const std::string& folder) {
    const auto names = list_folder(folder);
    return names && !names->empty();
  };
  return has_loans(lender_.folder()) || has_loans(folder_ + "/cluster/passing");
}

Status Resident::serve(std::stop_token stop) {
  cluster::Instance instance{premises_.config, premises_.tls, premises_.directory,
                             std::bind_front(&Resident::announce, this)};
  ServerConfig& config = instance.config;
  if (role_ == Role::base) {
    AHEAD_TRY(remove_tree(lender_.folder()));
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
  config.slept_at = slept_.at;
  config.slept_for = std::chrono::nanoseconds(slept_.time).count();
  AHEAD_TRY(remove_tree(folder_ + "/" + kSleepNoteFile));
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
  last_words_.reset();
  // Only this thread changes the pointers.
  if (!server && store_ && store_->latest().sound()) {
    last_words_ = {.status = status(),
                   .due_at = next_duty(list_snapshots(store_->latest()), server_->now())};
    // It is this server's own clock that wakes it.
    if (last_words_->due_at != 0) last_words_->due_at += wall_time().count() - server_->now();
    VolumeStatus& last = last_words_->status;
    last.is_asleep = true;
    last.is_sequencer = last.is_full = false;
    last.connections = 0;
    last.trouble.clear();
  }
  const std::lock_guard lock(mutex_);
  server_ = server;
  store_ = store;
  if (server) server->note_table();  // in case it has changed since the server looked
}

Status Resident::arrive(std::stop_token stop) {
  const auto report = [this](const VolumeStatus& now) {
    const std::lock_guard lock(mutex_);
    progress_.applied = now.applied;
    progress_.durable = now.durable;
    progress_.trouble = now.trouble;
  };
  Arrival(premises_, entry_, folder_, report).run(stop);
  return {};
}

}  // namespace ahead::server::volumes

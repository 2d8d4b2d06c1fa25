#include "server/frontend/server.h"

#include <openssl/rand.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <random>

#include "base/clock.h"
#include "base/log.h"
#include "base/program.h"
#include "server/frontend/connection_handler.h"
#include "server/frontend/monitor.h"
#include "server/frontend/upkeep.h"
#include "server/log/stages.h"
#include "wire/net/audit.h"

namespace ahead::server {
namespace {

// A thread that serves some of the connections.
struct Loop {
  struct Context : asio::io_context {
    using io_context::io_context;
    using io_context::shutdown;
  };

  Context io{1};
  std::jthread thread{[this] {
    pthread_setname_np(pthread_self(), "connections");
    const auto busy = asio::make_work_guard(io);
    io.run();
  }};
};

ClusterId random_cluster_id() {
  std::random_device random;
  return ClusterId{uint64_t{random()} << 32 | random() | 1};
}

Hash random_secret() {
  Hash secret;
  AHEAD_CHECK(RAND_priv_bytes(secret.bytes.data(), secret.bytes.size()) == 1);
  return secret;
}

Inode new_root(const ServerConfig& config) {
  const Time now = wall_time().count();
  return {.ino = Ino::root,
          .parent = Ino::root,
          .mode = S_IFDIR | 0755,
          .uid = config.root_owner,
          .gid = config.root_group,
          .links = 2,
          .atime = now,
          .mtime = now,
          .ctime = now};
}

class RunningServer final : public Server, private LogListener {
 public:
  RunningServer(const ServerConfig& config, const Directory& directory, Store& store, Log& log,
                Alarms alarms)
      : config_(config),
        directory_(directory),
        store_(store),
        log_(log),
        alarms_(std::move(alarms)),
        loops_((config.threads + 1) / 2),
        greeters_(loops_.size()),
        readers_(2 * config.threads) {  // they wait for the disk
    store_.on_damage(alarms_.store_damaged);
  }

  ~RunningServer() override {
    upkeep_.reset();
    log_.stop();
    listener_.reset();
    step_down({.trouble = "the server is stopping"});
    {
      std::lock_guard lock(mutex_);
      stopping_ = true;
      for (const auto& handler : handlers_) handler->close();
    }
    for (Loop& loop : loops_) asio::post(loop.io, [&loop] { loop.io.stop(); });
    for (Loop& loop : loops_) loop.thread.join();
    greeters_.stop();
    greeters_.join();
    readers_.join();
    changes_.stop();
    handlers_.clear();
    // A pending handler in one loop may own a socket of another.
    for (Loop& loop : loops_) loop.io.shutdown();
    store_.on_damage({});
  }

  Status open(std::shared_ptr<Tls> tls) {
    tls_ = std::move(tls);
    store_.latest().scan(prefix_of(Table::revoked), {}, [this](auto key, auto value) {
      shut_out(revocation_in(key, value));
      return true;
    });
    auto listener = Listener::open(
        loops_[0].io, tls_,
        {.address = config_.listen,
         .on_accept = [this](auto connection) { return attend(std::move(connection)); },
         .place = [this]() -> asio::io_context& { return loops_[placed_++ % loops_.size()].io; },
         .offload = [this](std::function<void()> step) { asio::post(greeters_, std::move(step)); },
         .most_connections =
             most_descriptors() - std::min(most_descriptors() / 2, kReservedDescriptors)});
    AHEAD_TRY(listener);
    listener_ = std::move(*listener);
    if (!config_.metrics.empty()) {
      auto monitor = Monitor::open(loops_[0].io, config_.metrics, services_);
      AHEAD_TRY(monitor);
      monitor_ = std::move(*monitor);
    }
    log_.start(store_.applied(), *this);
    upkeep_.emplace(store_, log_, config_.sweep_every);
    return {};
  }

  uint16_t port() const override { return listener_->port(); }

 private:
  Connection::Handlers attend(std::shared_ptr<Connection> connection) {
    std::lock_guard lock(mutex_);
    if (stopping_) {
      connection->close();
      return Connection::Handlers{};
    }
    const uint32_t uid = connection->peer().user.uid;
    if (connections_of_[uid] >= config_.max_connections_per_user &&
        !connection->peer().is_server()) {
      const std::string reason = concat("this user has ", config_.max_connections_per_user,
                                        " connections already (max_connections_per_user)");
      audit(*connection, AuditEvent::refusal, "was cut off: ", reason);
      connection->send(encode(ToClient{Refusal{.reason = reason}}));
      connection->finish();
      return Connection::Handlers{};
    }
    connections_of_[uid]++;
    const auto handler = std::make_shared<ConnectionHandler>(services_, std::move(connection));
    handlers_.insert(handler);
    return handler->handlers([this, handler, uid] {
      std::lock_guard lock(mutex_);
      connections_of_[uid]--;
      handlers_.erase(handler);
    });
  }

  Standing standing() {
    std::lock_guard lock(mutex_);
    return standing_;
  }

  void send_clients_away(Guidance guidance) {
    std::lock_guard lock(mutex_);
    auto ended = std::exchange(standing_, {.guidance = std::move(guidance)}).sequencer;
    if (!ended) return;
    for (const auto& handler : handlers_) handler->sequencer_stopped(ended.get());
    resigned_ = std::move(ended);
  }

  // It waits for the sequencer's thread, which may itself be waiting for the disk.
  void step_down(Guidance guidance) {
    send_clients_away(std::move(guidance));
    std::unique_lock lock(mutex_);
    const std::shared_ptr<SequencerThread> ended = std::exchange(resigned_, nullptr);
    lock.unlock();
    if (ended) ended->stop();
  }

  void shut_out(const Revoke& order) {
    if (order.name.empty()) {
      tls_->revoke(Serial{order.serial});
    } else {
      tls_->revoke(order.name, order.generation);
    }
    std::lock_guard lock(mutex_);
    for (const auto& handler : handlers_) {
      if (tls_->is_revoked(handler->peer())) handler->close();
    }
  }

  void committed(Position first, std::vector<std::string> entries) override {
    const auto start = Clock::now();
    std::vector<std::string> changes;
    const Status applied = store_.apply(first, entries, [&](const Entry& entry) {
      changes.insert(changes.end(), entry.changes.begin(), entry.changes.end());
      // So nothing that was saved after a revocation can be sent to that user.
      for (const Row& row : entry.rows) {
        if (table_of(row.key) == Table::revoked) shut_out(revocation_in(row.key, *row.value));
      }
    });
    if (!applied) return step_down({.trouble = "its store is damaged"});
    if (const auto sequencer = standing().sequencer) sequencer->committed(store_.applied());
    changes_.publish(std::move(changes));
    note_stage(Stage::apply, start);
    counters_.apply_nanoseconds += (Clock::now() - start).count();
  }

  void saved(Position position) override {
    if (const auto sequencer = standing().sequencer) sequencer->saved(position);
  }

  void lead(Epoch epoch, Position last) override {
    step_down({});
    if (!store_.latest().sound()) return;
    const Sequencer::Options options{.epoch = epoch,
                                     .last = last,
                                     .cache_bytes = config_.row_cache_bytes(),
                                     .lock_lease = config_.lock_lease.count(),
                                     .orphan_grace = config_.orphan_grace.count(),
                                     .volume = config_.volume,
                                     .cluster = random_cluster_id(),
                                     .root = new_root(config_),
                                     .secret = random_secret()};
    auto sequencer = std::make_shared<SequencerThread>(options, store_, log_, counters_);
    std::lock_guard lock(mutex_);
    standing_ = {std::move(sequencer)};
    log_info("ready: the sequencer of epoch ", uint64_t(epoch), ", from entry ", last + 1);
  }

  void resigned(const std::string& why) override { send_clients_away({.trouble = why}); }
  void follow(const Guidance& guidance) override { step_down(guidance); }

  void failed(const Error& error) override {
    step_down({.trouble = error.message});
    alarms_.log_failed(error);
  }

  const ServerConfig config_;
  const Directory& directory_;
  Store& store_;
  Log& log_;
  const Alarms alarms_;
  std::shared_ptr<Tls> tls_;
  Counters counters_;
  MemoryBudget memory_;
  ChangeStream changes_{store_, log_, counters_};
  Services services_{config_,  directory_, store_,
                     log_,     counters_,  changes_,
                     readers_, memory_,    [this] { return standing(); }};

  std::mutex mutex_;
  Standing standing_{.guidance = {.trouble = "the server is starting"}};
  absl::flat_hash_set<std::shared_ptr<ConnectionHandler>> handlers_;
  absl::flat_hash_map<uint32_t, unsigned> connections_of_;  // by uid
  std::shared_ptr<SequencerThread> resigned_;               // until its thread has been stopped
  bool stopping_ = false;

  std::vector<Loop> loops_;
  size_t placed_ = 0;
  asio::thread_pool greeters_, readers_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Monitor> monitor_;
  std::optional<Upkeep> upkeep_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const ServerConfig& config, std::shared_ptr<Tls> tls,
                                              const Directory& directory, Store& store, Log& log,
                                              Alarms alarms) {
  auto server = std::make_unique<RunningServer>(config, directory, store, log, std::move(alarms));
  AHEAD_TRY(server->open(std::move(tls)));
  return std::unique_ptr<Server>(std::move(server));
}

}  // namespace ahead::server

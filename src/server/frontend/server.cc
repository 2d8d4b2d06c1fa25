#include "server/frontend/server.h"
#include "server/frontend/reading/disk_space.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <future>

#include "base/clock.h"
#include "base/log.h"
#include "base/program.h"
#include "server/frontend/connection_handler.h"
#include "server/frontend/departed_clients.h"
#include "server/frontend/kept_log.h"
#include "server/frontend/loop.h"
#include "server/frontend/monitor.h"
#include "server/frontend/new_share.h"
#include "server/frontend/recent_entries.h"
#include "server/frontend/share_clock.h"
#include "server/frontend/upkeep.h"
#include "server/frontend/volume_links.h"
#include "server/log/stages.h"
#include "server/sequencer/number_leases.h"
#include "server/store/history.h"
#include "server/store/usage.h"
#include "wire/net/audit.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;

// A standby that is further behind reads the log's disk.
constexpr uint64_t kRecentForStandbyBytes = 64 * kMiB;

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
        readers_(2 * config.threads + 1) {  // they wait for the disk, and one is spare
    store_.on_damage(alarms_.store_damaged);
  }

  ~RunningServer() override {
    upkeep_.reset();
    users_.stop();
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
    readers_.stop();
    changes_.stop();
    handlers_.clear();
    // A pending handler in one loop may own a socket of another.
    for (Loop& loop : loops_) loop.io.shutdown();
    store_.on_damage({});
  }

  Status open(std::shared_ptr<Tls> tls) {
    tls_ = std::move(tls);
    if (config_.volume != VolumeId::root) clock_ = ShareClock::of(directory_, tls_);
    store_.latest().scan(prefix_of(Table::revoked), {}, [this](auto key, auto value) {
      shut_out(revocation_in(key, value));
      return true;
    });
    if (config_.volume != VolumeId::root) {
      store_.latest().scan(prefix_of(Table::leases), {}, [this](auto key, auto) {
        highest_lease_ = number_of(key);
        return true;
      });
    }
    auto listener = Listener::open(
        loops_[0].io, tls_,
        {.address = config_.listen,
         .on_accept = [this](auto connection) { return attend(std::move(connection)); },
         .place = [this]() -> asio::io_context& { return loops_[placed_++ % loops_.size()].io; },
         .offload = [this](std::function<void()> step) { asio::post(greeters_, std::move(step)); },
         .reserved_descriptors = kReservedDescriptors,
         .spare_descriptors = std::min(most_descriptors() / 8, kSpareDescriptors)});
    AHEAD_TRY(listener);
    listener_ = std::move(*listener);
    if (!config_.metrics.empty()) {
      auto monitor = Monitor::open(loops_[0].io, config_.metrics, Monitor::pages_of(services_));
      AHEAD_TRY(monitor);
      monitor_ = std::move(*monitor);
    }
    frozen_by_ = store_.latest().get(freeze_key()).value_or(FreezeRow{}).number;
    version_ = store_.latest().get(share_key()).value_or(ShareRow{}).cluster_version();
    note_table();
    log_.start(store_.applied(), *this);
    upkeep_.emplace(store_, std::bind_front(&Log::release, &log_), config_.sweep_every);
    return {};
  }

  uint16_t port() const override { return listener_->port(); }

  VolumeStatus status() override {
    const Standing now = standing();
    const bool is_served = now.sequencer || !now.guidance.sequencer.empty();
    VolumeStatus status{
        .id = config_.volume,
        .generation = config_.generation,
        .is_sequencer = now.sequencer != nullptr,
        .applied = store_.applied(),
        .inodes = store_.space().inodes,
        .content_bytes = store_.chunk_bytes(),
        .connections = static_cast<uint64_t>(counters_.connections),
        .guesses = counters_.guesses_confirmed,
        .mutations = counters_.mutations_confirmed,
        .fetches = counters_.requests,
        .busy_nanoseconds = static_cast<uint64_t>(counters_.sequencer_busy_nanoseconds),
        .trouble = now.is_frozen ? kVolumeIsMoving
                   : is_served   ? ""
                                 : now.guidance.trouble};
    status.highest_lease = highest_lease_;
    describe_usage(store_.latest(), status);
    describe_snapshots(store_.latest(), this->now(), status);
    status.is_full = now.sequencer && now.sequencer->is_full();
    return status;
  }

  std::vector<ClientLoad> clients() override {
    const std::lock_guard lock(mutex_);
    std::vector<ClientLoad> all = departed_.all();
    for (const auto& handler : handlers_) all.push_back(handler->describe());
    return all;
  }

  Use use() override {
    const std::lock_guard lock(mutex_);
    return {
        !upkeep_->has_flushed() || std::ranges::any_of(handlers_, &ConnectionHandler::is_client),
        services_.last_used};
  }

  Time now() override { return clock_ ? clock_->now() : wall_time().count(); }

  bool do_chores() override { return upkeep_->settle(store_.applied()); }

  Epoch office() override {
    const auto sequencer = standing().sequencer;
    return sequencer ? sequencer->epoch() : Epoch::none;
  }

  Result<Reply> manage(Request::Question order) override {
    const auto sequencer = standing().sequencer;
    if (!sequencer) return Error{EAGAIN, "it is not the sequencer"};
    const auto answer = std::make_shared<std::promise<Reply>>();
    Work work{std::make_shared<Caller>(), Request{.question = std::move(order)}};
    work.caller->is_server = work.caller->current = true;
    work.respond = [answer](ToClient reply) { answer->set_value(std::get<Reply>(reply)); };
    std::future<Reply> reply = answer->get_future();
    log_.confirm(sequencer->epoch(), [sequencer, work = std::move(work)]() mutable {
      sequencer->submit(std::move(work));
    });
    if (reply.wait_for(1s) != std::future_status::ready) return Error{ETIMEDOUT, "no answer"};
    return reply.get();
  }

  void note_table() override {
    const auto table = directory_.table();
    const VolumeEntry* const entry = table->find(config_.volume);
    // Once the volume has gone elsewhere, nothing may thaw it here.
    if (!entry || entry->generation != config_.generation) return;
    is_moving_ = entry->moving_to != 0;
    recent_.keep(is_moving_ ? kMovingLogBytes : table->has_standby() ? kRecentForStandbyBytes : 0);
    note_standby();
    const std::lock_guard lock(office_mutex_);
    table_freeze_ = std::max<uint32_t>(table_freeze_, entry->freeze);
    resume_if_thawed();
  }

  Result<Position> freeze(uint32_t number) override {
    std::unique_lock lock(office_mutex_);
    const Epoch epoch = epoch_;
    if (epoch == Epoch::none) return Error{EAGAIN, "it is not the sequencer"};
    // Its old group would delete the true copy, once the disk that holds that is back.
    if (!store_.latest().get(inode_key(root_of(config_.volume))))
      return Error{ENOENT, "it has no root"};
    // A log's first entry must name its founding, as a sequencer's does.
    if (store_.latest().get(lineage_key()).value_or(LineageRow{}).founding != log_.founding() &&
        log_.founding() != FoundingId::none)
      return Error{EAGAIN, "it has only just come"};
    if (number < table_freeze_) return Error{ESTALE, "that move has been given up"};
    if (frozen_by_ < number && !std::exchange(is_freezing_, true)) {
      // Its thread has ended when this returns, so no entry can follow ours.
      step_down({.trouble = kVolumeIsMoving});
      EntryWriter entry;
      entry.add({freeze_key(), encode(FreezeRow{number})});
      log_.append(epoch, entry.finish());
    }
    froze_.wait_for(lock, 1s, [this] { return !is_freezing_; });
    if (is_freezing_ || frozen_by_ != number || !is_frozen())
      return Error{EAGAIN, "it did not freeze"};
    return store_.applied();
  }

  Result<std::vector<std::string>> entries_after(Position position) override {
    const auto at_hand = [&]() -> Result<std::vector<std::string>> {
      const Position applied = store_.applied();
      if (position >= applied) return std::vector<std::string>();
      auto entries = recent_.after(position, kBatchTargetBytes);
      if (entries && entries->front().size() > kMaxMessageBytes - kKiB)
        return Error{ESTALE, "the next entry is too large for a message"};
      // A copy that got ahead of this store would pass for one of a lost history, and begin again.
      if (entries && position + entries->size() > applied) entries->resize(applied - position);
      return entries;
    };
    if (auto entries = at_hand(); !entries || position + entries->size() < store_.applied())
      return entries;
    // A server that is cut off from its peers must not say that this is all there is.
    const auto answer = std::make_shared<std::promise<bool>>();
    std::future<bool> is_current = answer->get_future();
    log_.catch_up([answer](bool current) { answer->set_value(current); });
    if (is_current.wait_for(1s) != std::future_status::ready || !is_current.get())
      return Error{EAGAIN, "that server is behind"};
    return at_hand();
  }

  Result<std::vector<std::string>> read_log(Position after, size_t bytes) override {
    const Position applied = store_.applied();
    if (after >= applied) return std::vector<std::string>();
    auto entries = recent_.after(after, bytes);
    if (!entries) entries = log_.read(after, bytes);
    if (entries && after + entries->size() > applied) entries->resize(applied - after);
    return entries;
  }

  void note_standby() override {
    const auto standby = directory_.at_standby(config_.volume);
    if (standby && !is_moving_) recent_.drop_through(standby->position);
    const std::lock_guard lock(keeping_);
    const auto wanted = log_to_keep(directory_, config_.volume, kept_after_, store_.applied());
    if (!wanted && kept_after_) log_.keep_after(UINT64_MAX, 0);
    if (!wanted) return kept_after_.reset();
    if (!kept_after_ || *wanted > *kept_after_)
      log_.keep_after(kept_after_.emplace(*wanted), config_.standby_log);
  }

  // A log that the standby has fallen out of keeps nothing more for it.
  void expect_copy() override {
    const std::lock_guard lock(keeping_);
    const auto next = kept_after_ ? log_.read(*kept_after_, 1) : Error{ESTALE};
    if (!next && next.error().code == ESTALE)
      log_.keep_after(kept_after_.emplace(store_.applied()), config_.standby_log);
  }

  void hang_up_on_users() override {
    const std::lock_guard lock(mutex_);
    for (const auto& handler : handlers_) {
      if (!handler->peer().is_server()) handler->close();
    }
  }

  void pause(PauseId pause, OnCut done) override {
    if (const auto sequencer = standing().sequencer)
      sequencer->run([pause, done = std::move(done)](Sequencer& own) { done(own.pause(pause)); });
  }

  void release(PauseId pause, const SnapshotsAtCut& snapshots, OnCut done) override {
    if (const auto sequencer = standing().sequencer) {
      sequencer->run([pause, snapshots, done = std::move(done)](Sequencer& own) {
        own.release(pause, snapshots, done);
      });
    }
  }

  Time awaits_cut() override {
    const auto sequencer = standing().sequencer;
    return sequencer ? sequencer->awaits_cut() : 0;
  }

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
      departed_.add(handler->describe());
      handlers_.erase(handler);
    });
  }

  Standing standing() {
    std::lock_guard lock(mutex_);
    return {standing_.sequencer, standing_.guidance, is_frozen(), version_, standing_.site};
  }

  bool is_frozen() const { return frozen_by_ >= table_freeze_; }

  void send_clients_away(Guidance guidance) {
    std::lock_guard lock(mutex_);
    auto ended = std::exchange(standing_, {.guidance = std::move(guidance)}).sequencer;
    if (!ended) return;
    std::exchange(volume_links_, nullptr)->stop();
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
    committed_in_packs(first, std::move(entries), {});
  }

  void committed_in_packs(Position first, std::vector<std::string> entries,
                          std::span<const Stretch> stretches) override {
    const auto start = Clock::now();
    std::vector<std::string> changes;
    uint32_t freeze = 0;
    recent_.add(first, entries);
    const auto preview = [&](const Entry& entry) {
      changes.insert(changes.end(), entry.changes.begin(), entry.changes.end());
      // So nothing that was saved after a revocation can be sent to that user.
      for (const Row& row : entry.rows) {
        if (table_of(row.key) == Table::revoked) shut_out(revocation_in(row.key, *row.value));
        if (table_of(row.key) == Table::leases && config_.volume != VolumeId::root)
          highest_lease_ = std::max(highest_lease_.load(), number_of(row.key));
        if (row.key == share_key() && row.value)
          version_ = decode<ShareRow>(*row.value).value_or(ShareRow{}).cluster_version();
        if (table_of(row.key) == Table::freeze) freeze = decode<FreezeRow>(*row.value)->number;
      }
    };
    if (!store_.apply(first, entries, preview, stretches))
      return follow({.trouble = "its store is damaged"});
    if (const auto sequencer = standing().sequencer) sequencer->committed(store_.applied());
    if (freeze != 0) note_freeze(freeze);
    changes_.publish(std::move(changes));
    note_stage(Stage::apply, start);
    counters_.apply_nanoseconds += (Clock::now() - start).count();
  }

  void saved(Position position) override {
    if (const auto sequencer = standing().sequencer) sequencer->saved(position);
  }

  void note_freeze(uint32_t number) {
    const std::lock_guard lock(office_mutex_);
    frozen_by_ = number;
    is_freezing_ = false;
    froze_.notify_all();
    resume_if_thawed();
  }

  void lead(Epoch epoch, Position last) override {
    const std::lock_guard lock(office_mutex_);
    step_down({});
    AHEAD_CHECK(last == store_.applied() || !store_.latest().sound());
    epoch_ = epoch;
    is_freezing_ = false;
    resume_if_thawed();
  }

  // A new founding has heard all the groups by now, unless it was told not to wait. Its table must
  // win over any on an old disk.
  std::optional<VolumeTable> table_to_begin_with() const {
    VolumeTable table = store_.latest().get(volume_table_key()).value_or(VolumeTable{});
    if (const auto known = directory_.table(); known->version > table.version) table = *known;
    if (table.version == 0) return std::nullopt;
    if (log_.founding() != FoundingId::none &&
        log_.founding() != store_.latest().get(lineage_key()).value_or(LineageRow{}).founding) {
      table.version++;
      table.advance_to(wall_time().count());
    }
    return table;
  }

  // Needs `office_mutex_`. Without a sequencer or a freeze on its way, the store has every entry.
  void resume_if_thawed() {
    const Epoch epoch = epoch_;
    if (epoch == Epoch::none || is_freezing_ || is_frozen() || standing().sequencer) return;
    if (!store_.latest().sound()) return;
    if (config_.volume == VolumeId::root && config_.group == kFirstGroup &&
        !directory_.may_serve() && store_.latest().get(volume_table_key())) {
      const std::lock_guard lock(mutex_);
      standing_.guidance.trouble = "it has yet to hear from every other group";
      return;
    }
    const Position last = store_.applied();
    const auto links = std::make_shared<VolumeLinks>(loops_.back().io, tls_, directory_);
    Sequencer::Options options{.epoch = epoch,
                               .last = last,
                               .cache_bytes = config_.row_cache_bytes(),
                               .lock_lease = config_.lock_lease.count(),
                               .orphan_grace = config_.orphan_grace.count(),
                               .volume = config_.volume,
                               .generation = config_.generation,
                               .term = TermId{random_id()},
                               .founding = log_.founding(),
                               .cluster = ClusterId{random_id()},
                               .root = new_root(config_),
                               .secret = random_secret()};
    if (config_.volume == VolumeId::root && config_.group == kFirstGroup) {
      options.table = table_to_begin_with();
      options.newest_table = [this] { return directory_.table(); };
      options.holds_revocations = true;
      options.has_heard_every_group = [this] {
        // What they said reaches the row a moment later.
        return directory_.has_heard_every_group() &&
               directory_.table()->version <=
                   store_.latest().get(volume_table_key()).value_or(VolumeTable{}).version;
      };
      options.highest_lease = [this, guess = std::optional<uint64_t>()]() mutable {
        // Clients must be able to start while a group is down, so this cannot wait to hear.
        if (!guess && directory_.may_have_lost_leases()) {
          const ShareRow share = store_.latest().get(share_key()).value_or(ShareRow{});
          guess = past_lost_leases(share.leases, random_id() >> 1);
        }
        return std::max(guess.value_or(0), directory_.highest_lease());
      };
    }
    options.site = options.table ? options.table->site() : directory_.table()->site();
    options.disk_space = [this] {
      Space space = disk_space_for_users(store_);
      if (!log_.has_room()) space.free_bytes = 0;
      return space;
    };
    options.has_other_volumes = [this] { return directory_.table()->volumes.size() > 1; };
    if (clock_) options.knows_the_time = [clock = clock_] { return clock->was_told(); };
    options.send_to_volume = std::bind_front(&VolumeLinks::send, links);
    auto sequencer = std::make_shared<SequencerThread>(
        options, store_, log_, counters_, [clock = clock_]() -> std::optional<Time> {
          if (!clock) return wall_time().count();
          return clock->is_set() ? std::optional(clock->now()) : std::nullopt;
        });
    if (config_.slept_for > 0) {
      sequencer->run([at = config_.slept_at, time = config_.slept_for](Sequencer& own) {
        own.count_sleep(at, time);
      });
    }
    links->start([this, epoch, weak = std::weak_ptr(sequencer)](VolumeId volume,
                                                                std::optional<ToVolume> news) {
      const auto run = [weak](SequencerThread::Errand errand) {
        if (const auto thread = weak.lock()) thread->run(std::move(errand));
      };
      run([volume, news = std::move(news)](Sequencer& own) mutable {
        own.hear(volume, std::move(news));
      });
      log_.confirm(epoch, [run] { run(&Sequencer::confirm_news); });
    });
    std::lock_guard lock(mutex_);
    volume_links_ = links;
    // Unless this is the log's own thread, its first entry may have committed already, untold.
    sequencer->committed(store_.applied());
    standing_ = {.sequencer = std::move(sequencer), .site = options.site};
    for (const auto& handler : handlers_) handler->sequencer_started();
    log_info(
        config_.volume == VolumeId::root ? "ready" : concat("volume ", uint32_t(config_.volume)),
        ": the sequencer of epoch ", uint64_t(epoch), ", from entry ", last + 1);
  }

  void resigned(const std::string& why) override {
    epoch_ = Epoch::none;
    send_clients_away({.trouble = why});
  }

  void follow(const Guidance& guidance) override {
    const std::lock_guard lock(office_mutex_);
    epoch_ = Epoch::none;
    step_down(guidance);
  }

  void failed(const Error& error) override {
    follow({.trouble = error.message});
    alarms_.log_failed(error);
  }

  const ServerConfig config_;
  const Directory& directory_;
  Store& store_;
  Log& log_;
  const Alarms alarms_;
  std::shared_ptr<Tls> tls_;
  std::shared_ptr<const ShareClock> clock_;  // null in the root volume
  Counters counters_;
  MemoryBudget memory_;
  UserDirectory users_{config_.directory_refresh};
  ChangeStream changes_{store_, log_, counters_};
  Services services_{config_,  directory_, store_,  log_,   counters_,
                     changes_, readers_,   memory_, users_, [this] { return standing(); },
                     tls_,     clock_};

  RecentEntries recent_;
  std::atomic<bool> is_moving_ = false;
  std::mutex keeping_;
  std::optional<Position> kept_after_;  // for a standby
  std::atomic<uint64_t> highest_lease_ = 0;
  std::atomic<FormatVersion> version_ = 0;

  // For starting and stopping the sequencer, which the log and a move both do. It is taken first.
  std::mutex office_mutex_;
  std::condition_variable froze_;
  std::atomic<Epoch> epoch_ = Epoch::none;  // in which the log has this server leading
  bool is_freezing_ = false;                // the freeze is on its way through the log
  std::atomic<uint32_t> frozen_by_ = 0, table_freeze_ = 1;

  std::mutex mutex_;
  Standing standing_{.guidance = {.trouble = "the server is starting"}};
  absl::flat_hash_set<std::shared_ptr<ConnectionHandler>> handlers_;
  absl::flat_hash_map<uint32_t, unsigned> connections_of_;  // by uid
  DepartedClients departed_;
  std::shared_ptr<SequencerThread> resigned_;  // until its thread has been stopped
  std::shared_ptr<VolumeLinks> volume_links_;  // the sequencer's
  bool stopping_ = false;

  std::vector<Loop> loops_;
  size_t placed_ = 0;
  asio::thread_pool greeters_;
  Readers readers_;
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

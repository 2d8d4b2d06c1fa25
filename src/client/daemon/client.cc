// Client, as calls that cross to the Engine's thread.
#include "client/daemon/client.h"

#include <fcntl.h>
#include <sys/file.h>

#include <asio/dispatch.hpp>
#include <asio/post.hpp>
#include <cstring>
#include <filesystem>
#include <future>
#include <thread>

#include "base/clock.h"
#include "base/log.h"
#include "base/private_folder.h"
#include "client/daemon/certificate_renewal.h"
#include "client/daemon/job_server.h"
#include "fs/blocks.h"
#include "fs/cached_xattrs.h"
#include "fs/successors.h"

namespace ahead::client {
namespace {

constexpr uint64_t kMountInos = 4096;
constexpr int kMaxReadTries = 1000;

// Calls `start` with a function that takes the outcome, and waits for that.
template <class T>
T wait_for(auto start) {
  const auto promise = std::make_shared<std::promise<T>>();
  auto future = promise->get_future();
  start([promise](T outcome) { promise->set_value(std::move(outcome)); });
  return future.get();
}

class Daemon final : public Client {
 public:
  Daemon(const ClientConfig& config, Fd folder, std::shared_ptr<Tls> tls,
         std::unique_ptr<Cache> cache)
      : is_read_only_(config.read_only),
        folder_(std::move(folder)),
        cache_(std::move(cache)),
        engine_(io_, config, std::move(tls), *cache_,
                [this] {
                  is_cut_off_ = !engine_.router().trouble().empty();
                  note_volumes_down();
                  jobs_.report_trouble();
                }),
        temp_recovery_(config.guest.has_value(),
                       [this](StreamId stream, VolumeId volume) { return fence(stream, volume); }),
        jobs_(io_, engine_, config, temp_recovery_),
        renewal_(io_, engine_, std::filesystem::absolute(config.credentials)),
        thread_([this] {
          pthread_setname_np(pthread_self(), "ahead-engine");
          const auto keep_running = asio::make_work_guard(io_);
          io_.run();
        }) {}

  ~Daemon() override {
    stop();
    temp_recovery_.stop();
    io_.stop();
    thread_.join();
  }

  Status connect(bool renews) {
    AHEAD_TRY(take_number(streams_));
    if (renews) asio::post(io_, [this] { renewal_.keep_renewing(); });
    return call<Status>([&](auto done) {
      engine_.await_checked_cache([this, done] { done(jobs_.listen(folder_)); });
    });
  }

  void stop() override {
    call<bool>([&](auto done) {
      jobs_.bar_all(!engine_.stopped());
      done(is_stopping_ = true);
    });
    await_jobs_verdicts();
    while (!mount_deadlines_.is_quiet()) std::this_thread::sleep_for(std::chrono::milliseconds(2));
    call<bool>([&](auto done) {
      engine_.stop();
      for (auto& [batch, fail] : std::exchange(too_late_, {}))
        engine_.submit(std::move(batch), nullptr, std::move(fail));
      jobs_.bar_all(false);  // so that they fail, and hold up no unlock
      done(true);
    });
  }

  void note_all_saved() override {
    asio::post(io_, [this] { cache_->index().lease_table().has_saved_all = true; });
  }

  ClusterId cluster() const override { return engine_.cluster(); }
  const Identity& user() const override { return engine_.user(); }
  Time now() const override { return wall_time().count() + engine_.link().timing().clock_offset(); }
  Time round_trip() const override { return engine_.link().timing().round_trip(); }
  bool is_cut_off() const override { return is_cut_off_; }
  bool is_cut_off(Ino ino) const override {
    const std::lock_guard lock(down_mutex_);
    return held_up_.contains(volume_of(ino));
  }
  std::chrono::nanoseconds down_alone_for(Ino ino) const override {
    const std::lock_guard lock(down_mutex_);
    const auto since = down_since_.find(volume_of(ino));
    return is_cut_off_ && since != down_since_.end() ? Clock::now() - since->second
                                                     : std::chrono::nanoseconds();
  }
  std::optional<Date> clock_of(Ino ino) const override { return engine_.clock_of(volume_of(ino)); }
  CacheView cache() const override { return cache_->view(); }
  std::string index_path() const override { return cache_->index().path(); }
  bool is_read_only() const override { return is_read_only_; }
  bool follows_a_loss() const override { return engine_.follows_a_loss(); }
  bool has_jobs() const override { return jobs_.running() > 0; }
  void note_lost_writes(pid_t thread, int error) override {
    asio::post(io_,
               [this, lineage = lineage_of(thread), error] { jobs_.note_loss(lineage, error); });
  }
  void note_lost_pages(Ino file, int error) override {
    static std::mutex adding;
    const std::lock_guard lock(adding);
    const std::chrono::nanoseconds now = Clock::now().time_since_epoch();
    engine_.leases().lost_pages().add(file, error, now.count());
  }
  void note_read_for_jobs() override { engine_.leases().note_read_on_mount(); }
  void serve_job(Fd socket, pid_t peer) override {
    asio::post(io_, [this, socket = std::move(socket), peer]() mutable {
      jobs_.serve({io_, asio::local::stream_protocol(), socket.release()}, peer);
    });
  }

  void recover_temp_folder(SeenPlace place, std::function<void(Status)> done) override {
    temp_recovery_.recover(std::move(place), std::move(done));
  }

  bool is_leased(std::span<const Guess> guesses) override { return engine_.leases().use(guesses); }
  HeldLocks& held_locks() override { return engine_.held_locks(); }
  EarlierWrites& earlier_writes() override { return engine_.earlier_writes(); }
  std::vector<SignedHandle> handles_for(Ino ino) override {
    return call<std::vector<SignedHandle>>(
        [&](auto done) { done(cache_->index().handles_for(ino)); });
  }
  std::shared_ptr<void> keep_jobs_from(Ino file) override {
    asio::post(io_, [this, file] { jobs_.keep_from(file); });
    return {nullptr, [this, file](void*) { asio::post(io_, [this, file] { jobs_.allow(file); }); }};
  }
  std::shared_ptr<void> note_unsaved_writes(Ino file) override {
    const uint64_t number = ++last_unsaved_writes_;
    asio::post(io_, [this, file, number] { jobs_.note_unsaved_writes(file, number); });
    // At once if this is the verdict, so that the lease is back when the writer hears of that.
    return {nullptr, [this, file, number](void*) {
              asio::dispatch(io_, [this, file, number] {
                if (!jobs_.note_judged_writes(file, number))
                  asio::post(io_, [this, file, number] { jobs_.note_judged_writes(file, number); });
              });
            }};
  }
  std::shared_ptr<void> note_writer(Ino file, std::optional<Version> made) override {
    asio::post(io_, [this, file, made] { engine_.closed_files().add_plain_writer(file, made); });
    return {nullptr, [this, file](void*) {
              asio::post(io_, [this, file] { engine_.closed_files().remove_writer(file); });
            }};
  }
  std::shared_ptr<void> wait_as_job_of(pid_t thread,
                                       std::function<bool(StreamId)> is_used) override {
    const auto streams = std::make_shared<JobDeadlines::MountStreams>(std::move(is_used));
    asio::post(io_, [this, lineage = lineage_of(thread), weak = std::weak_ptr(streams)] {
      jobs_.add_mount_streams(lineage, weak);
    });
    return streams;
  }
  std::shared_ptr<void> note_lossy_file(Ino file) override {
    // At once if this is the verdict, for which a job's batch may be waiting.
    asio::dispatch(io_, [this, file] {
      jobs_.lossy_files().add(file);
      engine_.leases().count_unsaved_writes(file, 1);  // so that a job's fsync asks the mount
    });
    return {nullptr, [this, file](void*) {
              asio::post(io_, [this, file] {
                jobs_.lossy_files().remove(file);
                engine_.leases().count_unsaved_writes(file, -1);
              });
            }};
  }
  void heed_untold_losses(ConcernsLoss concerns_loss) override {
    asio::post(io_, [this, test = std::move(concerns_loss)] { jobs_.lossy_files().heed(test); });
  }
  std::shared_ptr<void> note_mapped_file(Ino file, SaveStores save_stores) override {
    call<bool>([&](auto done) {
      jobs_.mapped_files().add(file, save_stores);
      engine_.leases().count_mapped_file(file, 1);
      done(true);
    });
    return {nullptr, [this, file](void*) {
              asio::post(io_, [this, file] {
                jobs_.mapped_files().remove(file);
                engine_.leases().count_mapped_file(file, -1);
              });
            }};
  }
  Claims& claims() override { return jobs_.claims(); }
  bool try_to_close_to_jobs(Ino file) override {
    return call<bool>([&](auto done) { done(jobs_.mapped_files().try_to_close(file)); });
  }
  void let_jobs_know() override {
    if (has_jobs()) call<bool>([](auto done) { done(true); });
  }
  void hear_of_names(std::function<void(const Names&)> hear) override {
    call<bool>([&](auto done) {
      engine_.hear_of_names(hear);
      done(true);
    });
  }
  void correct_names_by(CorrectNames correct) override {
    call<bool>([&](auto done) {
      jobs_.correct_names_by(correct);
      done(true);
    });
  }
  void follow(Ino folder) override {
    asio::post(io_, [this, folder] {
      if (!engine_.stopped()) engine_.router().link(volume_of(folder)).watch({folder});
    });
  }
  void hear_of_changes(std::function<void(std::vector<SavedChange>)> hear) override {
    call<bool>([&](auto done) {
      engine_.hear_of_changes(hear);
      done(true);
    });
  }
  void hear_of_gaps(std::function<void()> hear) override {
    call<bool>([&](auto done) {
      engine_.hear_of_gaps(hear);
      done(true);
    });
  }

  void after(std::chrono::nanoseconds delay, std::function<void()> call) override {
    const auto timer = std::make_shared<asio::steady_timer>(io_, delay);
    timer->async_wait([this, timer, call = std::move(call)](std::error_code) {
      if (!engine_.stopped()) call();
    });
  }

  FormatVersion version_of(VolumeId volume) override {
    return call<FormatVersion>(
        [&](auto done) { done(engine_.stopped() ? 0 : engine_.router().link(volume).version()); });
  }

  bool is_unknown(VolumeId volume) override {
    using namespace std::chrono_literals;
    const auto deadline = Clock::now() + 10s + 8 * std::chrono::nanoseconds(round_trip());
    for (; volume != VolumeId::root && Clock::now() < deadline; std::this_thread::sleep_for(5ms)) {
      const auto is_known = call<std::optional<bool>>([&](auto done) {
        done(engine_.stopped() ? true : engine_.router().link(volume).is_volume_known());
      });
      if (is_known) return !*is_known;
    }
    return false;
  }

  Result<Ino> new_ino(Ino folder) override {
    const auto number = take_number(inos_, volume_of(folder));
    AHEAD_TRY(number);
    return in_volume(volume_of(folder), *number);
  }

  Result<StreamId> open_stream() override {
    const auto number = take_number(streams_);
    AHEAD_TRY(number);
    return StreamId{*number};
  }

  void close_stream(StreamId stream) override {
    asio::post(io_, [this, stream] { engine_.router().end_stream(stream); });
  }

  void submit(Batch batch, std::function<void(Result<Verdict>)> done) override {
    asio::post(io_, [this, batch = std::move(batch), done = std::move(done)]() mutable {
      if (is_stopping_ && !engine_.stopped())
        return void(too_late_.emplace_back(std::move(batch), std::move(done)));
      auto holding = engine_.held_locks().hold_up_jobs(batch.guards);
      auto on_its_way = note_expiry(batch);
      engine_.submit(
          std::move(batch), nullptr,
          [holding, on_its_way, done = std::move(done)](Result<Verdict> verdict) mutable {
            holding.reset();
            on_its_way.reset();
            done(std::move(verdict));
          });
    });
  }

  Status want(Want want) override {
    return call<Status>([&](auto done) {
      engine_.want(std::move(want),
                   [this, done](int error) { done(error ? engine_.explain(error) : Status()); });
    });
  }

  Result<Refreshed> refresh(FetchInodes inodes) override {
    return call<Result<Refreshed>>([&](auto done) { engine_.refresh(std::move(inodes), done); });
  }

  Result<size_t> read(const Inode& file, uint64_t offset, std::span<char> buffer) override {
    buffer = buffer.first(std::min(buffer.size(), file.size - std::min(offset, file.size)));
    for (size_t done = 0; done < buffer.size(); done += kMinCacheBytes / 4) {
      const size_t length = std::min(buffer.size() - done, kMinCacheBytes / 4);
      AHEAD_TRY(read_piece(file, offset + done, buffer.subspan(done, length)));
    }
    return buffer.size();
  }

  std::optional<Inode> successor_of(Inode file, uint64_t offset) override {
    const auto bytes =
        cache_->read_chunk(name_of_successor(file.ino, file.content_version, offset));
    Successor successor;
    if (!bytes || bytes->size() != sizeof successor) return std::nullopt;
    std::memcpy(&successor, bytes->data(), sizeof successor);
    std::tie(file.content, file.size, file.content_version) =
        std::tie(successor.root, successor.size, successor.version);
    return file;
  }

  Result<std::string> chunk(const Inode& file, const Hash& hash, uint64_t offset) override {
    for (char byte;;) {
      if (auto bytes = cache_->read_chunk(hash)) return bytes;
      AHEAD_TRY(read_piece(file, offset, {&byte, 1}));
    }
  }

  Result<std::string> access_list(const Inode& inode, ListKind kind) override {
    if (!inode.has_list(kind)) return std::string();
    if (auto list = cache_->read_chunk(name_of_list(inode, kind))) return list;
    const auto reply = ask(FetchInodes{{inode.ino}});
    AHEAD_TRY(reply);
    if (!reply->facts.gone.empty()) return Error{ESTALE};
    const std::vector<ListsOf>& told = reply->facts.lists;
    return told.empty() ? std::string() : told.front().lists[kind];
  }

  Result<std::string> xattrs(Ino ino) override {
    auto reply = ask(FetchXattrs{ino});
    AHEAD_TRY(reply);
    return std::move(reply->xattrs);
  }

  Result<std::vector<std::string>> xattr_names(Ino ino) override {
    auto reply = ask(FetchXattrs{.ino = ino, .only_names = true});
    AHEAD_TRY(reply);
    return std::move(reply->xattr_names);
  }

  Result<std::optional<HeldLock>> test_lock(StreamId stream, const Mutation& lock) override {
    const auto reply = ask(TestLock{lock.ino,
                                    {.stream = stream,
                                     .owner = lock.owner,
                                     .flock = lock.has(Mutation::kFlock),
                                     .exclusive = lock.mode == F_WRLCK,
                                     .offset = lock.offset,
                                     .length = lock.length}});
    AHEAD_TRY(reply);
    const auto& held = reply->conflict;
    if (!held) return std::optional<HeldLock>();
    return std::optional(HeldLock::of(*held, stream));
  }

  std::optional<uint64_t> room_in(Ino ino) const override { return engine_.rooms().find(ino); }
  bool is_full(Ino ino) const override { return engine_.rooms().is_full(ino); }

  Result<Space> space(Ino in) override {
    const auto reply = ask(FetchSpace{in});
    AHEAD_TRY(reply);
    call<bool>([&](auto done) { engine_.note_space(volume_of(in), reply->space), done(true); });
    return reply->space.value_or(Space{});
  }

  Result<Inode> outline(Ino ino) override {
    const auto reply = ask(FetchOutline{ino});
    AHEAD_TRY(reply);
    if (!reply->outline) return Error{EIO};
    return *reply->outline;
  }

  Result<std::vector<Revoke>> tell_host_roll(const TellHostRoll& roll) override {
    auto reply = ask(roll);
    AHEAD_TRY(reply);
    return std::move(reply->revocations);
  }

  void hold(Ino ino) override {
    asio::post(io_, [this, ino] { engine_.hold(ino); });
  }
  void release(Ino ino) override {
    asio::post(io_, [this, ino] { engine_.release(ino); });
  }

 private:
  // The exit keeper lets the daemon end only once its jobs' changes have been judged or have
  // expired. After a pause or an outage they are given a minute or more, and an engine that has
  // stopped hears no verdict.
  void await_jobs_verdicts() {
    using namespace std::chrono_literals;
    const auto quiet_at = [this] {
      return call<Clock::time_point>([&](auto done) {
        done(engine_.stopped() ? Clock::time_point() : engine_.job_deadlines().all_quiet_at());
      });
    };
    const Clock::time_point expired_at = quiet_at();
    for (auto warn_at = Clock::now() + 5s; Clock::now() < std::min(expired_at, quiet_at());
         std::this_thread::sleep_for(2ms)) {
      if (Clock::now() < warn_at) continue;
      warn_at = Clock::time_point::max();
      log_warning("jobs' changes are on their way, so the daemon ends once they are judged or in ",
                  std::chrono::ceil<std::chrono::seconds>(expired_at - Clock::now()).count(), " s");
    }
  }

  std::shared_ptr<void> note_expiry(const Batch& batch) {
    if (!batch.expires) return nullptr;
    const Date& date = batch.expires->date;
    const std::optional<Date> now = engine_.clock_of(date.volume);
    // At any other sequencer it has expired already.
    if (!now || now->epoch != date.epoch) return nullptr;
    return mount_deadlines_.add(std::chrono::nanoseconds(date.time - now->time));
  }

  void note_volumes_down() {
    const std::lock_guard lock(down_mutex_);
    held_up_ = engine_.router().volumes_down();
    held_up_.merge(engine_.router().volumes_at_impasse(
        [this](StreamId stream) { return !jobs_.may_send_more(stream); }));
    const auto before = std::exchange(down_since_, {});
    for (const VolumeId volume : engine_.router().volumes_down_alone())
      down_since_[volume] = before.contains(volume) ? before.at(volume) : Clock::now();
  }

  struct Numbers {
    std::mutex mutex;
    InoRange left;
  };

  // Runs `start` on the engine's thread, and waits for the outcome.
  template <class T>
  T call(auto start) {
    return wait_for<T>([&](auto done) { asio::post(io_, [start, done] { start(done); }); });
  }

  Result<uint64_t> take_number(Numbers& numbers, VolumeId volume = {}) {
    const std::lock_guard lock(numbers.mutex);
    if (numbers.left.count == 0 || !fits_in(volume, numbers.left.first)) {
      const auto more =
          call<Result<InoRange>>([&](auto done) { engine_.take_numbers(kMountInos, done); });
      AHEAD_TRY(more);
      numbers.left = *more;
    }
    numbers.left.count--;
    return numbers.left.first++;
  }

  Result<Reply> ask(Request::Question question) {
    return call<Result<Reply>>([&](auto done) {
      engine_.fetcher().fetch({std::move(question)}, [this, done](Fetcher::Outcome& outcome) {
        if (outcome.error) return done(engine_.explain(outcome.error));
        done(std::move(outcome.last));
      });
    });
  }

  // The batches that a dead job has left with us are judged first.
  Result<uint64_t> fence(StreamId stream, VolumeId volume) {
    const Status is_quiet = call<Status>([&](auto done) {
      const bool is_busy = jobs_.may_send_more(stream) || engine_.router().has_open_batches(stream);
      done(is_busy ? Error{EBUSY, "the job's last batches are on their way"} : Status());
    });
    AHEAD_TRY(is_quiet);
    // All folders are recovered on one thread, so it waits for no volume that is down.
    const Error down{EBUSY, "the servers do not answer"};
    if (is_cut_off(root_of(volume))) return down;
    const auto promise = std::make_shared<std::promise<Reply>>();
    std::future<Reply> answer = promise->get_future();
    asio::post(io_, [=, this] {
      engine_.router().ask(FenceStream{root_of(volume), stream}, Lane::urgent,
                           [promise](Reply reply) { promise->set_value(std::move(reply)); });
    });
    while (answer.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
      if (is_cut_off(root_of(volume))) return down;
    }
    const Reply reply = answer.get();
    if (reply.error == EPROTONOSUPPORT)
      return Error{kRedoLogUnusable, "the servers are too old to say what was saved"};
    if (reply.error) return call<Error>([&](auto done) { done(engine_.explain(reply.error)); });
    return reply.applied;
  }

  // Takes the blocks at the front that are cached, since a want may bring no more than some of
  // those.
  bool read_cached(const Inode& file, uint64_t& offset, std::span<char>& buffer) {
    if (cache_->read(file, offset, buffer)) return true;
    while (!buffer.empty()) {
      const size_t size = std::min(buffer.size(), kBlockBytes - offset % kBlockBytes);
      if (!cache_->read(file, offset, buffer.first(size))) return false;
      offset += size;
      buffer = buffer.subspan(size);
    }
    return true;
  }

  Status read_piece(const Inode& file, uint64_t offset, std::span<char> buffer) {
    for (int tries = 0; !read_cached(file, offset, buffer); tries++) {
      if (tries == kMaxReadTries) return Error{ENOSPC, "the cache keeps losing what it fetches"};
      Inode now;
      if (tries > 0 && cache().find_inode(file.ino, now) && now.content != file.content) {
        return Error{ESTALE, "the file has changed"};
      }
      AHEAD_TRY(want({.kind = Want::Kind::content,
                      .ino = file.ino,
                      .version = file.content_version,
                      .root = file.content,
                      .size = file.size,
                      .offset = offset,
                      .length = buffer.size()}));
    }
    return {};
  }

  const bool is_read_only_;
  Fd folder_;  // locked
  std::unique_ptr<Cache> cache_;
  // With a concurrency hint of 1, what the engine's own thread posts can be overtaken by what other
  // threads post later, and a stream's batches would lose their order.
  asio::io_context io_;
  std::atomic<bool> is_cut_off_ = false;
  std::set<VolumeId> held_up_;  // under `down_mutex_`
  mutable std::mutex down_mutex_;
  std::map<VolumeId, Clock::time_point> down_since_;
  std::atomic<uint64_t> last_unsaved_writes_ = 0;
  MountDeadlines mount_deadlines_;
  bool is_stopping_ = false;
  // What the mount has submitted since. It is never sent.
  std::vector<std::pair<Batch, std::function<void(Result<Verdict>)>>> too_late_;
  Engine engine_;
  TempRecovery temp_recovery_;
  JobServer jobs_;
  CertificateRenewal renewal_;
  Numbers inos_, streams_;
  std::thread thread_;
};

}  // namespace

HeldLock HeldLock::of(const Lock& lock, StreamId asker) {
  return {uint32_t(lock.exclusive ? F_WRLCK : F_RDLCK), lock.offset, lock.length,
          lock.stream == asker ? std::optional(lock.owner) : std::nullopt};
}

Result<std::unique_ptr<Client>> Client::start(const ClientConfig& config) {
  auto tls = config.guest ? config.guest->tls : Tls::load(config.credentials);
  AHEAD_TRY(tls);
  (*tls)->follow_renewals_in(std::filesystem::absolute(config.credentials));
  auto folder = open_private_folder(config.folder);
  AHEAD_TRY(folder);
  if (flock(folder->get(), LOCK_EX | LOCK_NB) < 0) {
    return Error{EBUSY, "another client is using " + config.folder};
  }
  AHEAD_TRY((*tls)->keep_retired_servers_in(std::filesystem::absolute(config.notes_folder())));
  auto cache = Cache::open(std::filesystem::absolute(config.folder) / "cache", config.cache_bytes,
                           kMaxIndexLiveBytes,
                           config.guest ? std::optional(config.guest->uid) : std::nullopt);
  AHEAD_TRY(cache);
  AHEAD_TRY((*cache)->name_this_run());
  auto daemon = std::make_unique<Daemon>(config, std::move(*folder), *tls, std::move(*cache));
  AHEAD_TRY(daemon->connect(!config.guest || config.guest->uid == 0));
  return std::unique_ptr<Client>(std::move(daemon));
}

Result<Verdict> Client::submit(Batch batch) {
  return wait_for<Result<Verdict>>([&](auto done) { submit(std::move(batch), done); });
}

}  // namespace ahead::client

#include "client/daemon/engine.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>
#include <system_error>

#include "base/clock.h"
#include "base/log.h"
#include "client/daemon/cached_folders.h"
#include "client/daemon/job_notes.h"
#include "client/daemon/saved_members.h"
#include "wire/protocol/space.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

using namespace std::chrono_literals;

constexpr auto kSaveWhenIdleFor = 10s;
constexpr auto kSaveAtLeastEvery = 10min;
constexpr auto kCheckCacheWithin = 1s;
constexpr int kRoundTripsToCheckCache = 10;
constexpr size_t kInosPerMessage = 10'000;

void in_pieces(const std::vector<Ino>& inos, auto visit) {
  for (size_t at = 0; at < inos.size(); at += kInosPerMessage) {
    const auto piece = std::span(inos).subspan(at, std::min(kInosPerMessage, inos.size() - at));
    visit(std::vector(piece.begin(), piece.end()));
  }
}

Time steady_time() { return std::chrono::nanoseconds(Clock::now().time_since_epoch()).count(); }

WarningRelay::Driver driver_for_warnings(asio::io_context& io, Router& router) {
  return {.tell = [&router](VolumeId volume,
                            const ToServer& message) { router.link(volume).tell(message); },
          .after =
              [&io](Time delay, const std::function<void()>& call) {
                const auto timer =
                    std::make_shared<asio::steady_timer>(io, std::chrono::nanoseconds(delay));
                timer->async_wait([timer, call](std::error_code) { call(); });
              }};
}

}  // namespace

Engine::Engine(asio::io_context& io, const ClientConfig& config, std::shared_ptr<Tls> tls,
               Cache& cache, std::function<void()> on_news)
    : config_(config),
      cache_(cache),
      on_news_(std::move(on_news)),
      held_locks_(config.notes_folder() + "/locks"),
      closed_files_(io, std::bind_front(&Engine::tell_of_closes, this),
                    std::bind_front(&CloseReports::note, &close_reports_)),
      router_(io, {.tls = std::move(tls),
                   .servers = config.servers,
                   .patience = config.patience,
                   .on_welcome = [this](const Welcome& welcome) { return on_welcome(welcome); },
                   .on_changes = [this](Changes changes) { on_changes(std::move(changes)); },
                   .on_leases =
                       [this](VolumeId volume, const LeaseNews& news) {
                         follow_a_live_link();
                         read_leases_.receive(volume, news);
                       },
                   .on_trouble = on_news_,
                   .on_timing = [this] { read_leases_.note_clock_offset(clock_offset_for_jobs()); },
                   .on_fullness = [this](VolumeId volume,
                                         bool is_full) { rooms_.note_fullness(volume, is_full); },
                   .discover_servers = config.discover_servers,
                   .members = load_members(config),
                   .on_members =
                       [config](VolumeId volume, const std::vector<std::string>& members) {
                         if (volume == VolumeId::root) save_members(config, members);
                       },
                   .handles_for = std::bind_front(&Engine::handles_for, this),
                   .doubts_about = std::bind_front(&GroupHistory::doubts_about, &groups_),
                   .deadlines_in = std::bind_front(&Engine::deadlines_in, this),
                   .is_patient = std::bind_front(&JobDeadlines::is_patient, &job_deadlines_),
                   .packer = &packer_,
                   .wants_office_keys = !config.office_cache.empty(),
                   .seen_earlier = cache.saved_points(),
                   .on_lost_with_site = std::bind_front(&Engine::leave_note_of_losses, this),
                   .on_warning =
                       [this](VolumeId volume, Warning warning) {
                         warnings_.receive(volume, std::move(warning));
                       },
                   .on_warning_end =
                       [this](VolumeId volume, WarningEnd end) {
                         cache_filler_.take_hint(end.facts);
                         warnings_.receive(volume, end);
                       },
                   .may_rest = std::bind_front(&Engine::may_rest, this)}),
      notes_folder_(config.notes_folder()),
      close_reports_(io, router_),
      office_(io, config.office_cache),
      route_(router_, office_, cache),
      cache_filler_(cache),
      block_writer_(io, packer_.threads(), cache.segments()),
      fetcher_(cache, cache_filler_, block_writer_, route_,
               [this] {
                 save_later();
                 demand_fetcher_.look_again();
               }),
      prefetcher_(fetcher_, user_),
      demand_fetcher_(fetcher_, prefetcher_, user_),
      read_leases_(io, config.read_leases && config.clock_keeps_running, fetcher_,
                   std::bind_front(&Router::link, &router_)),
      warnings_(driver_for_warnings(io, router_)),
      check_timer_(io),
      keep_open_timer_(io),
      save_timer_(io) {}

// A fresh answer is a read that no guess will tell the sequencer of, and it may come from another
// server. So the sequencer is told at the same time, and the program waits for both replies.
void Engine::want(Want want, DemandFetcher::Done done, StreamId job, StreamId first_stream) {
  using Reader = DemandFetcher::Reader;
  using Extent = DemandFetcher::Extent;
  const Reader reader = job == StreamId{} ? Reader::daemon : Reader::job;
  const auto note_follower = [this, file = want.ino] {
    const std::chrono::nanoseconds reading(kOpenFileRefreshSeconds * kSecond +
                                           3 * link_.timing().round_trip());
    cache_filler_.note_follower(file, Clock::now() + reading);
  };
  // The mount's reader would never reach an end that moves while each last block is being fetched.
  if (reader == Reader::daemon && want.kind == Want::Kind::content) {
    done = [=, this, file = want.ino, size = want.size, done = std::move(done)](int error) {
      if (const auto now = cache_.index().last_known(file); now && now->size > size)
        note_follower();
      done(error);
    };
  }
  if (!want.fresh)
    return demand_fetcher_.want(std::move(want), std::move(done), Extent::front, reader);

  if (job != StreamId{} && want.kind == Want::Kind::inode) note_follower();
  struct Both {
    Want want;
    DemandFetcher::Done done;
    int open = 2, error = 0;
  };
  const auto both = std::make_shared<Both>(want, std::move(done));
  const auto one_done = [this, both, job, reader](int error) {
    if (error) both->error = error;
    if (--both->open > 0) return;
    if (both->error) return both->done(both->error);
    // The sequencer may have told of a later version than the listing's.
    both->want.fresh = false;
    if (const auto known = cache_.index().last_known(both->want.ino)) {
      both->want.version = known->content_version;
      read_leases_.note_activity();
      read_leases_.note_miss(*known, job == StreamId{});
    }
    demand_fetcher_.want(std::move(both->want), std::move(both->done), Extent::front, reader);
  };
  PastRead read{want.ino, want.kind == Want::Kind::name ? want.name : "", ReportReads::kNow};
  if (Inode inode; want.kind == Want::Kind::inode && cache_.view().find_inode(want.ino, inode) &&
                   inode.is_folder())
    read.name = PastRead::kStatus;
  fetcher_.fetch({ReportReads{{read}, job, first_stream}},
                 [one_done](Fetcher::Outcome& outcome) { one_done(outcome.error); });
  demand_fetcher_.want(std::move(want), one_done, Extent::front, reader);
}

// What is out of reach stays in the cache, from which a running program may still take its pages.
void Engine::refresh(FetchInodes inodes, std::function<void(Result<Refreshed>)> done) {
  Link& link = router_.link(volume_of(inodes.inos.at(0)));
  link.note_use();
  if (!link.is_connected() || !link.trouble().empty()) return done(Error{EAGAIN});
  router_.ask(std::move(inodes), Lane::urgent,
              [this, done = std::move(done), found = Refreshed()](Reply reply) mutable {
                std::ranges::copy(std::exchange(reply.facts.gone, {}),
                                  std::back_inserter(found.gone));
                std::ranges::move(saved_closes(cache_.index(), reply.closes),
                                  std::back_inserter(found.closes));
                cache_filler_.take_hint(reply.facts);
                if (reply.more) return;
                if (reply.error && reply.error != ESTALE) return done(Error{reply.error});
                done(std::move(found));
              });
}

std::vector<SignedHandle> Engine::handles_for(Ino ino) const {
  std::vector<SignedHandle> handles = cache_.index().handles_for(ino);
  earlier_writes_.add_handles_for(ino, handles);
  return handles;
}

Status Engine::on_welcome(const Welcome& welcome) {
  const VolumeId volume = volume_of(welcome.root.ino);
  Link& link = router_.link(volume);
  log_info("connected to ", address_of(volume, link.sequencer()));
  const std::string cluster = encode(welcome.cluster), owner = cluster + encode(welcome.user);
  note_site(owner_.empty());
  if (owner_.empty()) {
    cluster_ = welcome.cluster;
    user_ = told_ = welcome.user;
    cache_.restore(owner_ = owner);
    resume_receipts();
    chunk_checker_ = cache_.check_in_background([executor = save_timer_.get_executor()](auto call) {
      asio::post(executor, std::move(call));
    });
    begin_checking_cache();
    resume_closes();
  } else if (!owner_.starts_with(cluster) || welcome.user.uid != user_.uid) {
    return Error{EIO, "the servers now hold another share, as after a restore: restart the client"};
  } else if (owner != owner_) {
    cache_.set_owner(owner_ = owner);
  }
  welcomed_as_[volume] = welcome.user;
  take_groups_from(volume);
  if (welcome.has_gone_back && unchecked_.contains(volume))
    log_warning("volume ", uint32_t(volume),
                " has lost changes that the cache had seen: forgetting it");
  has_gone_back_ |= welcome.has_gone_back;
  finish_checking(volume, !welcome.has_gone_back);
  // Each server asks the directory in its own time, so this one may only now know of a new group.
  cache_.index().forget_hidden_content();
  std::vector<Ino> folders = cache_.index().folders_with_names();
  if (volume == VolumeId::root) {
    for (const Ino folder : folders) router_.expect_use_of(volume_of(folder));
  }
  std::erase_if(folders, [&](Ino folder) { return volume_of(folder) != volume; });
  in_pieces(folders, [&](auto piece) { link.watch(std::move(piece)); });
  if (!folders.empty()) note_gap();
  if (volume == VolumeId::root) {
    cache_.index().put_inode(welcome.root);
    report_losses();
    // Every path starts there, so an empty cache need not wait for the first miss.
    prefetcher_.missed({.kind = Want::Kind::listing, .ino = Ino::root}, 0);
  }
  read_leases_.welcomed(welcome);
  warnings_.welcomed(volume);
  // Each server has a grace period of its own.
  const std::chrono::nanoseconds often_enough(welcome.orphan_grace / 4);
  if (keep_open_every_ == Clock::duration{} || often_enough < keep_open_every_)
    keep_open_every_ = often_enough;
  keep_open();
  observe_clock(welcome.clock);
  return {};
}

// A job's runtime reads the kernel's clock. The daemon's may be another, if a preloaded library has
// shifted it, as libfaketime and `ahead-lab client --skew` do.
Time Engine::clock_offset_for_jobs() const {
  timespec kernel{};
  ::syscall(SYS_clock_gettime, CLOCK_REALTIME, &kernel);
  const Time shift = wall_time().count() - (kernel.tv_sec * kSecond + kernel.tv_nsec);
  return link_.timing().clock_offset() + (std::abs(shift) > kSecond / 2 ? shift : 0);
}

void Engine::take_groups_from(VolumeId volume) {
  const Identity& now = welcomed_as_.at(groups_from_ = volume);
  if (now == told_) return;
  log_info("the user's groups have changed");
  groups_.note_change(std::exchange(told_, now), now);
  user_.regroup(now);
  read_leases_.note_groups(groups_.generation());
  on_news_();
}

// Each server asks the directory in its own time. One that was behind may have gone down before it
// could say so, and its word must not stand for ever.
void Engine::follow_a_live_link() {
  const auto is_live = [this](VolumeId volume) {
    return router_.link(volume).is_connected() && router_.link(volume).trouble().empty();
  };
  if (welcomed_as_.size() < 2 || is_live(groups_from_)) return;
  for (const auto& [volume, user] : welcomed_as_) {
    if (is_live(volume)) return take_groups_from(volume);
  }
}

// A job's guess about a volume may be checked by way of another, so no volume's first use can be
// waited for. One whose group is down must not keep the client from starting either.
void Engine::begin_checking_cache() {
  unchecked_ = cache_.index().volumes();
  for (const VolumeId volume : unchecked_) router_.link(volume);
  check_timer_.expires_after(kCheckCacheWithin +
                             kRoundTripsToCheckCache *
                                 std::chrono::nanoseconds(link_.timing().round_trip()));
  check_timer_.async_wait([this](std::error_code cancelled) {
    while (!cancelled && !unchecked_.empty()) finish_checking(*unchecked_.begin(), false);
  });
}

void Engine::finish_checking(VolumeId volume, bool is_sound) {
  const bool was_unchecked = unchecked_.erase(volume) > 0;
  if (was_unchecked && !is_sound) cache_.index().compact(volume);
  // Or the next daemon would hear of the same loss, and end the jobs that begin from now on.
  if (was_unchecked && unchecked_.empty() && has_gone_back_) save();
  if (unchecked_.empty() && on_checked_) std::exchange(on_checked_, {})();
}

void Engine::await_checked_cache(std::function<void()> done) {
  if (unchecked_.empty()) return done();
  on_checked_ = std::move(done);
}

void Engine::observe_clock(const std::optional<Date>& clock) {
  if (!clock) return;
  sequencer_clock_.observe(*clock, steady_time());
  const std::lock_guard lock(clocks_mutex_);
  clocks_[clock->volume].observe(*clock, steady_time());
}

// Without a reading the batch has expired already, and its verdict brings one.
std::optional<Date> Engine::clock_of(VolumeId volume) const {
  const std::lock_guard lock(clocks_mutex_);
  const auto clock = clocks_.find(volume);
  return clock == clocks_.end() ? Date{} : clock->second.earliest(steady_time());
}

Session::Deadlines Engine::deadlines_in(VolumeId volume) {
  return {
      .expiry_for =
          [this, volume](const Batch& batch, size_t queued_bytes) {
            return job_deadlines_.expiry_for(
                batch, clock_of(volume), router_.link(volume).timing().round_trip(), queued_bytes);
          },
      .window_for =
          [this, volume](StreamId stream) {
            return job_deadlines_.window_for(stream, router_.link(volume).timing().round_trip());
          },
      .is_to_be_sent_again =
          [this](const Verdict& verdict) {
            if (verdict.has_expired()) observe_clock(verdict.clock);
            return job_deadlines_.note_verdict(verdict);
          }};
}

std::optional<Date> Engine::sequencer_clock() const {
  const Date date = sequencer_clock_.earliest(steady_time());
  return date.epoch ? std::optional(date) : std::nullopt;
}

void Engine::on_changes(Changes changes) {
  if (changes.missed) note_gap();
  auto saved = saved_changes(cache_.index(), changes.facts, changes.facts.inodes, false);
  cache_filler_.take_hint(changes.facts);
  if (hear_of_changes_) hear_of_changes_(std::move(saved));
  if (hear_of_changes_) hear_of_changes_(saved_closes(cache_.index(), changes.closed));
  tell_of_names(changes.facts);
  save_later();
}

void Engine::tell_of_closes(const std::vector<ClosedFile>& files, bool are_by_jobs) {
  if (stopped_) return;
  close_reports_.send();
  if (!hear_of_changes_) return;
  std::vector<SavedChange> closes = saved_closes(cache_.index(), files);
  for (SavedChange& close : closes) close.is_by_mount = !are_by_jobs;
  hear_of_changes_(std::move(closes));
}

// Another share, as after a restore, uses the same numbers for other files.
void Engine::resume_closes() {
  closed_files_.inherit(
      close_reports_.resume(concat(notes_folder_, "/closes-", static_cast<uint64_t>(cluster_))),
      [jobs = JobNotes(notes_folder_)] { return jobs.awaits_any(); });
}

void Engine::note_gap() {
  prefetcher_.missed_changes();
  if (hear_of_gap_) hear_of_gap_();
  if (hear_of_changes_) hear_of_changes_({{.kind = SavedChange::Kind::gap}});
}

void Engine::tell_of_names(const Facts& facts) const {
  for (const Names& names : facts.names) {
    if (hear_ && names.kind == Names::Kind::changes) hear_(names);
  }
}

void Engine::submit(Batch batch, std::shared_ptr<Usage> usage,
                    std::function<void(Result<Verdict>)> done, LeaseReader writer) {
  follow_a_live_link();
  Leases::Withheld withheld = read_leases_.withhold(batch, writer);
  // A removed file lasts for a grace period, and half of one leaves room for a slow link.
  const Time kept_since =
      (wall_time() - 2 * keep_open_every_).count() + link_.timing().clock_offset();
  BlockOrigins::Plan plan = origins_.plan(batch, usage != nullptr, kept_since);
  // Only this daemon's cache can vouch for a stamp, so whatever a job has sent is replaced.
  batch.stamps = usage ? stamps_for(batch, CachedFolders(cache_.index())) : std::nullopt;
  const std::vector<Ino> written = closed_files_.note_batch(batch, usage != nullptr);
  auto judged = [this, written, is_of_job = usage != nullptr, done = std::move(done),
                 withheld = std::move(withheld), hashes = plan.deduplication.hashes,
                 changed = std::move(plan.changed)](const Batch& batch,
                                                    Result<Judgement> judgement) {
    origins_.judged(changed);
    if (judgement) {
      auto saved =
          saved_changes(cache_.index(), judgement->facts, judgement->verdict.inodes, !is_of_job);
      cache_filler_.take(batch, *hashes, *judgement);
      if (hear_of_changes_) hear_of_changes_(std::move(saved));
    }
    closed_files_.note_verdict(written, judgement ? &judgement->verdict : nullptr);
    read_leases_.judged(withheld, judgement ? &*judgement : nullptr);
    if (!judgement) return done(judgement.error());
    rooms_.note(*judgement);
    note_receipts(batch, *judgement);
    warnings_.note_verdict(judgement->verdict);
    observe_clock(judgement->verdict.clock);
    if (is_of_job) tell_of_names(judgement->facts);
    if (!judgement->facts.inodes.empty()) save_later();
    note_wrong(batch, judgement->verdict);
    done(std::move(judgement->verdict));
  };
  auto sent = router_.submit(std::move(batch), std::move(judged), std::move(plan.deduplication));
  // The connection has posted its write, which should not wait for a look-up of every guess.
  asio::post(save_timer_.get_executor(), [this, sent = std::move(sent), usage = std::move(usage)] {
    if (!stopped_) note_uses(*sent, usage.get());
  });
}

// Processes read the cache without a word to the daemon, but their guesses tell what they used.
void Engine::note_uses(const Batch& batch, Usage* usage) {
  Ino last_folder{};
  Ino accessed{};  // which is no use of it if a mutation follows
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const Ino just_accessed = std::exchange(accessed, Ino::none);
    if (const auto* mutation = std::get_if<Mutation>(step)) {
      if (usage && mutation->verb == Verb::create) usage->exclude(mutation->ino);
      continue;
    }
    if (just_accessed != Ino::none) note_use(just_accessed, Aspect::access, usage);
    const Guess& guess = std::get<Guess>(*step);
    if (guess.aspect == kFreeSpace) continue;
    if (guess.aspect == Aspect::access) {
      accessed = guess.ino;
    } else if (guess.aspect != Aspect::name || std::exchange(last_folder, guess.ino) != guess.ino) {
      note_use(guess.ino, guess.aspect, usage);
    }
  }
  if (accessed != Ino::none) note_use(accessed, Aspect::access, usage);
  prefetcher_.end_of_uses();
}

void Engine::note_use(Ino ino, Aspect aspect, Usage* usage) {
  Inode inode;
  if (!cache_.view().find_inode(ino, inode)) return;
  cache_.index().mark_used(ino);
  read_leases_.note_miss(inode, !usage);
  // Opening a file guesses its access. Reading it may guess nothing more, as after an fstat.
  if (aspect == Aspect::access && !inode.is_file()) return;
  if (aspect == Aspect::access) aspect = Aspect::content;
  prefetcher_.used(inode, aspect);
  if (aspect == Aspect::attributes) return;
  if (usage) usage->add(inode);
  if (const auto root = cache_.view().find_chunk(inode.content, ino)) {
    cache_.segments().touch(root->segment);
  }
}

void Engine::note_wrong(const Batch& batch, const Verdict& verdict) {
  for_each_wrong_guess(batch, verdict, [&](const Guess& guess) {
    const auto inode = cache_.index().last_known(guess.ino);
    if (!inode || guess.aspect == kFreeSpace) return;
    prefetcher_.guessed_wrong(inode->is_folder() ? guess.ino : cache_.index().home_of(guess.ino));
  });
}

void Engine::note_space(VolumeId volume, const std::optional<Space>& space) {
  const bool can_be_guessed =
      space && !stopped() && router().link(volume).version() >= kFreeSpaceGuessVersion;
  cache_.index().lease_table().space[uint32_t(volume)] =
      can_be_guessed ? figure_of(*space).value() : 0;
}

// The servers do not see what programs read under leases, so they are told of that by a question.
bool Engine::may_rest(VolumeId volume, bool is_asked, Clock::duration idle) {
  const Clock::duration lately = is_asked ? idle - 1s : 2s;
  if (read_leases_.was_read_within(volume, std::chrono::nanoseconds(lately).count())) {
    if (is_asked) router_.ask(FetchSpace{root_of(volume)}, Lane::urgent, [](const Reply&) {});
    return false;
  }
  return std::ranges::none_of(
      held_, [volume](const auto& open) { return volume_of(open.first) == volume; });
}

void Engine::hold(Ino ino) {
  held_[ino]++;
  origins_.note_opened(ino);
  cache_.index().mark_used(ino);
  router_.note_use_of(volume_of(ino));
  if (!keeping_open_) keep_open_later();
}

void Engine::release(Ino ino) {
  const auto found = held_.find(ino);
  if (found != held_.end() && --found->second == 0) held_.erase(found);
}

// Also those that seem to have a name, since the news of a removal may not come.
void Engine::keep_open() {
  if (held_.empty()) return;
  std::vector<Ino> inos;
  for (const auto& [ino, count] : held_) {
    inos.push_back(ino);
    cache_.index().mark_used(ino);  // or the index would drop a removed file, and its handle
  }
  in_pieces(inos, [&](auto piece) { router_.keep_open(piece); });
  keep_open_later();
}

void Engine::keep_open_later() {
  keeping_open_ = true;
  keep_open_timer_.expires_after(keep_open_every_);
  keep_open_timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    keeping_open_ = false;
    keep_open();
  });
}

void Engine::save_later() {
  last_change_ = Clock::now();
  if (unsaved_since_) return;
  unsaved_since_ = last_change_;
  save_when_idle();
}

void Engine::save_when_idle() {
  const auto due = std::min(last_change_ + kSaveWhenIdleFor, *unsaved_since_ + kSaveAtLeastEvery);
  if (Clock::now() >= due) return save();
  save_timer_.expires_at(due);
  save_timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled && !stopped_) save_when_idle();
  });
}

void Engine::save() {
  unsaved_since_.reset();
  if (const Status saved = cache_.save(false, router_.seen()); !saved) {
    log_warning("the cache will not outlast a restart: ", saved.error().message);
  }
}

void Engine::stop() {
  if (std::exchange(stopped_, true)) return;
  cache_.index().lease_table().has_stopped = true;
  close_reports_.stop();
  read_leases_.stop();
  if (!owner_.empty()) note_losses_before_stop();
  router_.stop({EIO, "the client is stopping"});
  if (!owner_.empty()) save();
}

ClientStatus Engine::status() const {
  return {.uid = user_.uid,
          .sequencer = link_.sequencer(),
          .trouble = router_.trouble(),
          .round_trip = link_.timing().round_trip(),
          .clock_offset = link_.timing().clock_offset(),
          .bytes_sent = router_.bytes_sent(),
          .bytes_received = router_.bytes_received(),
          .office_cache = office_.connected() ? office_.address() : "",
          .office_bytes = office_.bytes_received(),
          .open_batches = router_.open_batches(),
          .open_requests = router_.open_requests(),
          .cached_inodes = cache_.index().inode_count(),
          .index_bytes = cache_.index().bytes(),
          .content_bytes = cache_.segments().bytes(),
          .content_capacity = cache_.segments().capacity(),
          .misses = demand_fetcher_.misses(),
          .open_misses = demand_fetcher_.waiting(),
          .site = router_.site(),
          .standby = standby_progress()};
}

Error Engine::explain(int error) const {
  if (error == EIO && router_.failure().code) return router_.failure();
  return {error, std::generic_category().message(error)};
}

}  // namespace ahead::client

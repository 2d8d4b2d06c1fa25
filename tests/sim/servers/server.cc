#include "sim/servers/server.h"

#include "server/frontend/duplicates.h"
#include "server/sequencer/corrections.h"
#include "sim/servers/lease_reader.h"
#include "sim/servers/saved_folders.h"

namespace ahead::sim {
namespace {

constexpr Time kTick = 100 * kMillisecond;

Clock::time_point moment(Time time) { return Clock::time_point(std::chrono::nanoseconds(time)); }

}  // namespace

Server::Server(Log& log, LogWitness& history, Place place)
    : log_(log), history_(history), place_(std::move(place)) {
  log_.start(0, *this);
  keep_ticking();
}

bool Server::needs_clock() const {
  return place_.send_to_volume || place_.keeps_dates || with_leases();
}

void Server::keep_ticking() {
  tick_due_ = true;
  wake();
  after(kTick, [this] { keep_ticking(); });
}

void Server::crash(Time at_least) {
  if (!std::exchange(running_, false)) return;
  count("server crashes");
  log_.stop();
  for (Guest& guest : guests_) guest.closed = true;
  follow({});
  store_ = flushed_;
  after(at_least + up_to(kSecond), [this] { restart(); });
}

void Server::restart() {
  if (!std::exchange(running_, true)) log_.start(store_.applied(), *this);
}

void Server::committed(Position first, std::vector<std::string> entries) {
  expect(first == store_.applied() + 1, "the simulated log has a gap");
  for (const std::string& entry : entries) store_.apply(entry);
  if (percent(3)) flushed_ = store_;
  wake();
}

void Server::lead(Epoch epoch, Position last) {
  epoch_ = epoch;
  const Inode root{.ino = Ino::root, .parent = Ino::root, .mode = S_IFDIR | 0777, .links = 2};
  sequencer_.emplace(
      Sequencer::Options{.epoch = epoch,
                         .last = last,
                         .cache_bytes = one_of({uint64_t{0}, kMiB}),
                         .inline_content_bytes = one_of({uint64_t{0}, kInlineContentBytes}),
                         .lock_lease = kLockLease,
                         .orphan_grace = place_.orphan_grace,
                         .volume = place_.volume,
                         .root = root,
                         .secret = kShareSecret,
                         .send_to_volume = std::bind_front(place_.send_to_volume, std::ref(*this))},
      store_, log_, counters_);
  if (with_leases() || with_stamps()) sequencer_->raise_version(kNewestVersion);
  if (needs_clock()) sequencer_->take_office(moment(now()));
  scheduler_.emplace(std::bind_front(&Server::run_job, this));
}

void Server::follow(const Guidance&) {
  epoch_ = Epoch::none;
  scheduler_.reset();
  sequencer_.reset();
  inbox_.clear();
  errands_.clear();
  loads_.clear();
  for (Guest& guest : guests_) {
    if (guest.epoch != Epoch::none) reply(guest, Refusal{.reason = "deposed"});
  }
}

void Server::accept(Wire& wire) {
  Guest& guest = guests_.emplace_back(Guest{wire, std::make_shared<Caller>()});
  guest.closed = !running_;
  wire.up.on_message = [this, &guest](const std::string& bytes) {
    if (!guest.closed) receive(guest, decode<ToServer>(bytes).value());
  };
  wire.up.on_close = [this, &guest] {
    if (!std::exchange(guest.closed, true)) pass_on(guest, std::nullopt);
  };
}

void Server::receive(Guest& guest, ToServer message) {
  if (const auto* hello = std::get_if<Hello>(&message)) {
    if (!leads()) return reply(guest, Refusal{.reason = "not the sequencer"});
    guest.epoch = epoch_;
    guest.caller->user = {.uid = uint32_t(hello->session), .gid = 100};
  } else if (std::holds_alternative<Ping>(message)) {
    if (now() >= paused_until_) reply(guest, Pong{});
    return enqueue(guest, std::move(message));
  } else if (auto* neighbour = std::get_if<FromVolume>(&message)) {
    return receive(guest, std::move(*neighbour));
  } else if (const auto* presented = std::get_if<PresentHandles>(&message)) {
    count("presentations of handles");
    return expect(guest.caller->handles->present(presented->handles), "a handle was refused");
  } else if (const auto* deduplicated = std::get_if<DeduplicatedBatch>(&message)) {
    count("batches deduplicated");
    const std::shared_ptr<const State> state(&store_, [](const State*) {});
    Batch whole = DuplicateRestorer().restore(*deduplicated, state, guest.caller->user,
                                              *guest.caller->handles, {});
    if (!whole.steps.empty()) count("batches restored");
    message = std::move(whole);
  }
  pass_on(guest, std::move(message));
}

void Server::receive(Guest& guest, FromVolume message) {
  if (!guest.asker) {
    if (!leads()) return reply(guest, Refusal{.reason = "not the sequencer"});
    guest.epoch = epoch_;
    guest.asker = std::make_shared<Asker>(
        Asker{[this, &guest](const ToClient& answer) { reply(guest, answer); }});
  }
  log_.confirm(guest.epoch, [this, &guest, message = std::move(message)] {
    if (!leads() || guest.epoch != epoch_) return;
    errands_.emplace_back([this, &guest, message] { sequencer_->hear(guest.asker, message); });
    for (const auto& [id, body] : message.questions) {
      const auto* const check = std::get_if<CheckGuesses>(&body);
      if (!check) continue;
      Work& work =
          inbox_.emplace_back(Work{Sequencer::caller_for(guest.asker, id, *check), check->batch});
      work.wants = Wants::of(check->batch, place_.volume);
    }
    wake();
  });
}

void Server::hear(VolumeId volume, std::optional<ToVolume> news) {
  if (!leads()) return;
  errands_.emplace_back([this, volume, news = std::move(news)] { sequencer_->hear(volume, news); });
  wake();
  log_.confirm(epoch_, [this, epoch = epoch_] {
    if (!leads() || epoch != epoch_) return;
    errands_.emplace_back([this] { sequencer_->confirm_news(); });
    wake();
  });
}

void Server::pass_on(Guest& guest, std::optional<ToServer> message) {
  log_.confirm(guest.epoch, [this, &guest, message = std::move(message)] {
    if (!leads() || guest.epoch != epoch_) return;
    if (!guest.asker) return enqueue(guest, message);
    errands_.emplace_back([this, &guest] { sequencer_->disconnect(guest.asker); });
    wake();
  });
}

void Server::reply(Guest& guest, const ToClient& message) {
  if (guest.closed) return;
  guest.wire.down.send(encode(message));
  if (!std::holds_alternative<Refusal>(message)) return;
  if (!leads()) return void(guest.closed = true);
  // The connection's thread may be slow to act on it, and meanwhile passes on what arrives.
  after(up_to(2 * kSecond), [this, &guest] {
    if (!std::exchange(guest.closed, true)) pass_on(guest, std::nullopt);
  });
}

void Server::wake() {
  if (!leads() || std::exchange(waking_, true)) return;
  after(std::max(paused_until_ - now(), delay_of(kMillisecond)), [this] {
    waking_ = false;
    if (leads()) work();
  });
}

void Server::load(const std::vector<std::string>& keys) {
  if (!keys.empty()) loads_.push_back({keys, store_.read_many(keys)});
}

// Some land at once, and others long after their rows have changed.
void Server::land_some() {
  for (const Load& done : std::exchange(loads_, {})) {
    if (!percent(landing_percent_)) {
      loads_.push_back(done);
      continue;
    }
    load(sequencer_->land(done.keys, done.values));
  }
}

void Server::enqueue(Guest& guest, std::optional<ToServer> message) {
  Work& work = inbox_.emplace_back(Work{guest.caller, std::move(message)});
  if (work.batch()) work.wants = Wants::of(*work.batch(), place_.volume);
  work.respond = [this, &guest](ToClient answer) {
    if (auto* judged = std::get_if<Judgement>(&answer)) add_small_contents(store_, judged->facts);
    reply(guest, answer);
  };
  wake();
}

void Server::work() {
  if (needs_clock()) sequencer_->set_clock(moment(now()));
  if (place_.keeps_dates) sequencer_->set_time_of_day(now());
  for (const Event& errand : std::exchange(errands_, {})) errand();
  sequencer_->saved(store_.applied());
  if (percent(applying_percent_)) sequencer_->committed(store_.applied());
  if (std::exchange(tick_due_, false)) sequencer_->tick(kTick, false);
  scheduler_->advance(moment(now()), store_.applied(), store_.applied());
  scheduler_->add(inbox_, moment(now()));

  std::vector<Scheduler::Queue*> group;
  std::vector<Wants::Part> wants;
  for (size_t left = 1 + below(16); left > 0; left--) {
    Scheduler::Queue* const queue = scheduler_->take();
    if (!queue) break;
    group.push_back(queue);
    wants.push_back(queue->work.front().wants.part());
  }
  if (percent(70)) load(sequencer_->prepare(wants));
  land_some();
  sequencer_->set_busy(percent(busy_percent_));
  scheduler_->begin_group();
  for (Scheduler::Queue* const queue : group) visit(*queue);
  for (const void* const obstacle : sequencer_->take_woken())
    scheduler_->wake_followers(obstacle, true);
  sequencer_->close_entry();
  if (scheduler_->ready() > 0) wake();
}

void Server::visit(Scheduler::Queue& queue) {
  using Kind = Sequencer::Progress::Kind;
  for (size_t left = 1 + below(8); left > 0 && !queue.work.empty() && scheduler_->may_go_on(queue);
       left--) {
    Work& work = queue.work.front();
    Caller& caller = *work.caller;
    if (work.batch() && sequencer_->wants_more(caller, *work.batch(), work.wants)) break;
    const std::shared_ptr<ContentJob> earlier_job = work.job;
    Sequencer::Progress progress;
    if (work.message) {
      for (size_t step = 0; step < StateCache::kWarmingSteps; step++) {
        sequencer_->warm(work.wants, step);
      }
      sequencer_->set_judged(&work.wants);
      progress = sequencer_->try_handle(work.caller, *work.message, work.respond, work.job);
      sequencer_->set_judged(nullptr);
      if (caller.current) history_.heard(epoch_, caller.session);
      if (!caller.current && work.batch()) count("batches from zombies");
    } else {
      sequencer_->disconnect(caller);
    }
    // Now and then a message seems to have been costly, so that its sender is held back.
    const Time took = percent(1) ? 2 * kTimeSliceNanoseconds : 0;
    scheduler_->charge(queue, moment(now() - took), moment(now()),
                       percent(1) ? 2 * kUserLogBytes : 0, sequencer_->last_written());
    if (earlier_job && work.job != earlier_job) scheduler_->release_job(queue);

    if (progress.kind == Kind::needs_content) return scheduler_->wait_for_own_job(queue);
    if (progress.kind == Kind::waiting) return scheduler_->wait_for(queue, progress.obstacle);
    if (progress.kind == Kind::done) queue.work.pop_front();
  }
  scheduler_->give_back(queue);
}

// Other batches are judged and committed both before the job runs and before its batch is again.
void Server::run_job(Scheduler::Queue& queue, ContentJob& job, bool) {
  count("content jobs");
  after(delay_of(kMillisecond), [this, &queue, &job, epoch = epoch_] {
    if (epoch != epoch_) return;
    job.run();
    scheduler_->job_done(queue);
    wake();
  });
}

}  // namespace ahead::sim

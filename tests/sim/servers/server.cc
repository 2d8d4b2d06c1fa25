#include "sim/servers/server.h"

#include "server/sequencer/corrections.h"
#include "wire/content/deduplicate.h"

namespace ahead::sim {
namespace {

constexpr Time kTick = 100 * kMillisecond;

}  // namespace

Server::Server(Log& log, History& history) : log_(log), history_(history) {
  log_.start(0, *this);
  keep_ticking();
}

void Server::keep_ticking() {
  tick_due_ = true;
  wake();
  after(kTick, [this] { keep_ticking(); });
}

void Server::crash() {
  if (!std::exchange(running_, false)) return;
  count("server crashes");
  log_.stop();
  for (Guest& guest : guests_) guest.closed = true;
  follow({});
  store_ = flushed_;
  after(up_to(kSecond), [this] {
    running_ = true;
    log_.start(store_.applied(), *this);
  });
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
  sequencer_.emplace(Sequencer::Options{.epoch = epoch,
                                        .last = last,
                                        .cache_bytes = one_of({uint64_t{0}, kMiB}),
                                        .lock_lease = kLockLease,
                                        .orphan_grace = kOrphanGrace,
                                        .root = root,
                                        .secret = kShareSecret},
                     store_, log_, counters_);
}

void Server::follow(const Guidance&) {
  epoch_ = Epoch::none;
  sequencer_.reset();
  inbox_.clear();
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
    inbox_.push_back({&guest, std::move(message)});
    return wake();
  } else if (const auto* presented = std::get_if<PresentHandles>(&message)) {
    count("presentations of handles");
    return expect(guest.caller->handles->present(presented->handles), "a handle was refused");
  } else if (const auto* deduplicated = std::get_if<DeduplicatedBatch>(&message)) {
    count("batches deduplicated");
    message = restore_duplicates(*deduplicated, [this](const Hash& hash) -> Result<std::string> {
      if (auto chunk = store_.read(chunk_key(hash))) return std::move(*chunk);
      return Error{ENOENT};
    });
  }
  pass_on(guest, std::move(message));
}

void Server::pass_on(Guest& guest, std::optional<ToServer> message) {
  log_.confirm(guest.epoch, [this, &guest, message = std::move(message)] {
    if (!leads() || guest.epoch != epoch_) return;
    inbox_.push_back({&guest, message});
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

void Server::work() {
  sequencer_->saved(store_.applied());
  if (percent(applying_percent_)) sequencer_->committed(store_.applied());
  if (std::exchange(tick_due_, false)) sequencer_->tick(kTick, false);

  const size_t size = std::min(inbox_.size(), 1 + below(16));
  std::deque<Wants> wants;
  std::vector<const Wants*> batches;
  for (size_t i = 0; i < size; i++) {
    const auto& message = inbox_[i].message;
    if (const Batch* batch = message ? std::get_if<Batch>(&*message) : nullptr) {
      batches.push_back(&wants.emplace_back(Wants::of(*batch)));
    }
  }
  if (percent(70)) load(sequencer_->prepare(batches));
  land_some();
  for (const Wants& batch : wants) {
    for (size_t step = 0; step < StateCache::kWarmingSteps; step++) sequencer_->warm(batch, step);
  }
  sequencer_->set_busy(percent(busy_percent_));
  for (size_t i = 0; i < size; i++, inbox_.pop_front()) {
    const auto& [guest, message] = inbox_.front();
    Caller& caller = *guest->caller;
    if (!message) {
      sequencer_->disconnect(caller);
      continue;
    }
    sequencer_->handle(guest->caller, *message, [this, to = guest](ToClient answer) {
      if (auto* judged = std::get_if<Judgement>(&answer)) add_small_contents(store_, judged->facts);
      reply(*to, answer);
    });
    if (caller.current) history_.heard(epoch_, caller.session);
    if (!caller.current && std::holds_alternative<Batch>(*message)) count("batches from zombies");
  }
  sequencer_->close_entry();
  if (!inbox_.empty()) wake();
}

}  // namespace ahead::sim

#include "server/frontend/connection_handler.h"

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "base/log.h"
#include "server/frontend/auditing.h"
#include "server/frontend/ending_certificates.h"
#include "server/log/stages.h"
#include "server/sequencer/corrections.h"
#include "wire/protocol/steps.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMessageOverheadBytes = 2 * kKiB;
// Bulk answers stop at kSendBacklogBytes, so only a client that does not read gets this far.
constexpr size_t kNotReadingBytes = 8 * kSendBacklogBytes;
constexpr size_t kAnswerOverheadBytes = 256;
// What each connection may have unread even when its user is over budget.
constexpr size_t kLeastUnreadBytes = 16 * kKiB;
// Everybody's news waits while the change stream takes in a user's watches.
constexpr size_t kMostQueuedWatchesOfUser = 500'000;

std::string why_not(const Guidance& guidance) {
  return guidance.trouble.empty() ? "it is not the sequencer" : guidance.trouble;
}

constexpr char kBarredVolume[] = "this host's certificate does not let it use the volume";

bool may_use(const Principal& peer, VolumeId volume) {
  return !peer.host || peer.host->may_use(static_cast<uint32_t>(volume));
}

// A batch can reach other volumes through this one's sequencer.
bool stays_in_its_volumes(const Principal& peer, const Batch& batch) {
  if (!peer.host || peer.host->volumes.allows_all()) return true;
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    if (!may_use(peer, std::visit([](const auto& it) { return volume_of(it); }, *step)))
      return false;
  }
  return true;
}

bool has_time_after(const Batch& batch, Time time) {
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* mutation = std::get_if<Mutation>(step);
    if (mutation && mutation->time > time) return true;
  }
  return false;
}

// What a backup's credentials may send. Whatever a later release adds is refused until it is
// listed.
bool only_reads(const ToServer& message) {
  if (const auto* request = std::get_if<Request>(&message)) {
    const auto* manage = std::get_if<ManageVolumes>(&request->question);
    return manage ? std::holds_alternative<ReadVolumeTable>(manage->order)
                  : !Sequencer::answers(*request);
  }
  return std::holds_alternative<Hello>(message) || std::holds_alternative<Ping>(message) ||
         std::holds_alternative<PresentHandles>(message) || std::holds_alternative<Watch>(message);
}

bool is_a_batch(uint32_t kind) {
  return kind == ToServer(Batch{}).index() || kind == ToServer(DeduplicatedBatch{}).index();
}

// Decoded, each of its questions takes as much room as a user with all their groups.
bool is_from_a_volume(std::string_view message) {
  uint32_t kind = 0;
  Decoder{message}(kind);
  return kind == ToServer(FromVolume{}).index();
}

// Small batches are most of all messages, and take little time here. Restoring a deduplicated one
// can take long however small it is, and so can a list of folders to watch.
bool may_be_costly(std::string_view message) {
  uint32_t kind = 0;
  Decoder{message}(kind);
  if (kind == ToServer(DeduplicatedBatch{}).index()) return true;
  return message.size() > (is_a_batch(kind) ? kSmallMessageBytes : kTrivialMessageBytes);
}

bool is_one_watch_too_many(std::string_view message, const MemoryBudget::Watches& watches) {
  uint32_t kind = 0;
  Decoder{message}(kind);
  return kind == ToServer(Watch{}).index() && watches.queued > kMostQueuedWatchesOfUser;
}

size_t bytes_beside_steps(std::string_view message) {
  Decoder decode(message);
  uint32_t kind = 0;
  Batch head;
  std::string_view steps;
  decode(kind);
  if (is_a_batch(kind)) decode(head.stream, head.id, head.after, steps);
  return message.size() - steps.size();
}

size_t bytes_in_memory(const auto& items) { return items.size() * sizeof items[0]; }

size_t bytes_in_memory(const std::vector<PastRead>& reads) {
  size_t bytes = 0;
  for (const PastRead& read : reads) bytes += sizeof read + read.name.size();
  return bytes;
}

// What is beside its steps may be sixteen times larger than it was in the message.
size_t bytes_in_memory(const Batch& batch) {
  size_t bytes = batch.steps.size() + bytes_in_memory(batch.guards) +
                 bytes_in_memory(batch.leases) + bytes_in_memory(batch.leased_reads) +
                 bytes_in_memory(batch.doubted_groups) + bytes_in_memory(batch.seen);
  if (batch.stamps)
    bytes += bytes_in_memory(batch.stamps->folders) + bytes_in_memory(batch.stamps->numbers);
  if (batch.succession) bytes += bytes_in_memory(batch.succession->former_leases);
  if (batch.crossing) bytes += bytes_in_memory(batch.crossing->guards);
  if (batch.crossing && batch.crossing->floor)
    bytes += bytes_in_memory(batch.crossing->floor->authors);
  return bytes;
}

}  // namespace

ConnectionHandler::ConnectionHandler(Services& services, std::shared_ptr<Connection> connection)
    : services_(services), connection_(std::move(connection)) {
  caller_->user = connection_->peer().user;
  caller_->is_server = connection_->peer().is_server();
  caller_->backs_up = connection_->peer().backs_up;
  if (peer().host) caller_->host = std::make_shared<Principal>(peer());
  if (peer().host && peer().host->is_gateway) caller_->handles->make_a_gateways();
  services_.counters.connections++;
  audit(*connection_, caller_->is_server ? AuditEvent::administration : AuditEvent::connection,
        "connected with certificate ", std::hex, static_cast<uint64_t>(peer().serial));
}

ConnectionHandler::~ConnectionHandler() {
  services_.counters.connections--;
  services_.counters.unanswered_bytes -= unanswered_bytes_;
}

Connection::Handlers ConnectionHandler::handlers(std::function<void()> on_close) {
  const auto self = shared_from_this();
  memory_.emplace(services_.memory, caller_->user.uid, [weak = weak_from_this()] {
    later(weak, [](ConnectionHandler& handler) {
      if (!handler.paused_) handler.connection_->resume_reading();
    });
  });
  if (!may_use(peer(), services_.config.volume)) {
    awaits_identity_ = true;
    regulate();
    later(self, [](ConnectionHandler& handler) {
      handler.on_identity(Error{EACCES, kBarredVolume});
    });
  } else if (peer().is_in_directory) {
    awaits_identity_ = true;
    regulate();
    following_ = services_.users.follow(peer(), [weak = weak_from_this()](Result<Identity> user) {
      later(weak, [user](ConnectionHandler& handler) { handler.on_identity(user); });
    });
  }
  return {.on_message = [self](std::string bytes) { self->receive(std::move(bytes)); },
          .on_drained =
              [self] {
                self->regulate();
                self->run_fetches();
              },
          .on_close =
              [self, on_close](const Error&) {
                audit(*self->connection_, AuditEvent::connection, "disconnected");
                self->closed();
                on_close();
              },
          .may_hold = [self](size_t bytes) { return self->may_hold(bytes); }};
}

void ConnectionHandler::later(const std::weak_ptr<ConnectionHandler>& weak,
                              std::function<void(ConnectionHandler&)> call) {
  auto self = weak.lock();
  if (!self) return;
  asio::io_context& io = self->connection_->io();
  asio::post(io, [self = std::move(self), call = std::move(call)] {
    if (!self->closed_) call(*self);
  });
}

void ConnectionHandler::on_identity(const Result<Identity>& user) {
  if (!user) {
    audit(*connection_, AuditEvent::refusal, "was cut off: ", user.error().message);
    send(encode(ToClient{Refusal{.reason = user.error().message,
                                 .is_unknown_user = user.error().code != ETIMEDOUT,
                                 .is_barred = !may_use(peer(), services_.config.volume)}}));
    return connection_->finish();
  }
  if (!std::exchange(awaits_identity_, false)) {
    // refuse() would wait for a client that does not read, and go on answering its old requests.
    audit(*connection_, AuditEvent::connection, "is now in other groups");
    return close();
  }
  caller_->user = *user;
  regulate();
}

void ConnectionHandler::receive(std::string bytes) {
  AHEAD_CHECK(!awaits_identity_);
  bytes_in_ += bytes.size();
  Ticket ticket = issue_ticket(bytes.size());
  if (may_be_costly(bytes) || is_one_watch_too_many(bytes, *memory_->watches()))
    return receive_costly(std::move(bytes), std::move(ticket));
  decode_and_dispatch(bytes, std::move(ticket));
}

void ConnectionHandler::receive_costly(std::string bytes, Ticket ticket) {
  const Clock::time_point now = Clock::now();
  Clock::time_point due = memory_->rests_until();
  // A small message has not asked for memory, but a deduplicated batch may come to need much.
  if ((bytes.size() <= kSmallMessageBytes && memory_->is_exhausted()) ||
      is_one_watch_too_many(bytes, *memory_->watches()))
    due = std::max(due, now + 10ms);
  const bool was_held = std::exchange(holding_a_message_, due > now);
  if (!holding_a_message_) {
    decode_and_dispatch(bytes, std::move(ticket));
    memory_->charge_time(now, Clock::now());
    if (was_held) regulate();
    return;
  }
  regulate();
  const auto timer = std::make_shared<asio::steady_timer>(connection_->io(), due);
  timer->async_wait([timer, weak = weak_from_this(), bytes = std::move(bytes),
                     ticket = std::move(ticket)](std::error_code) mutable {
    const auto self = weak.lock();
    if (self && !self->closed_) self->receive_costly(std::move(bytes), std::move(ticket));
  });
}

void ConnectionHandler::decode_and_dispatch(const std::string& bytes, Ticket ticket) {
  // Decoded, a list of tiny items is many times larger.
  if (bytes.size() > kMaxRequestBytes && !caller_->is_server &&
      bytes_beside_steps(bytes) > kMaxRequestBytes) {
    return cut_off("a message is too large");
  }
  if (!caller_->is_server && is_from_a_volume(bytes)) return cut_off("it spoke as a volume");
  auto message = decode<ToServer>(bytes);
  // A Hello from outside the versions that we know may not decode, but each begins the same way.
  uint32_t kind = 0;
  FormatVersion version = 0;
  Decoder{bytes}(kind, version);
  if (kind == 0 && (version < kOldestVersion || (version > kNewestVersion && !message))) {
    return cut_off(
        concat("the client speaks protocol ", version, " and the server ", kOldestVersion, " to ",
               kNewestVersion,
               version < kOldestVersion
                   ? ": install the servers' release on the client, and restart its daemon"
                   : ": upgrade every server first"),
        true);
  }
  if (!message) return cut_off("a message is malformed");
  note_use(*message);
  dispatch(std::move(*message), std::move(ticket));
}

void ConnectionHandler::dispatch(ToServer message, Ticket ticket) {
  if (const auto* request = std::get_if<Request>(&message)) {
    audit_request(*connection_, request->question);
  }
  if (peer().backs_up && !only_reads(message))
    return cut_off("these credentials may only read", true);
  // Another volume asks on behalf of its users.
  if (!caller_->is_server || std::holds_alternative<FromVolume>(message)) {
    const std::string_view why = services_.directory.why_closed(services_.config.volume);
    if (!why.empty() && !std::holds_alternative<Ping>(message)) return refuse(std::string(why));
  }
  if (const auto* ping = std::get_if<Ping>(&message)) {
    pong(*ping);
  } else if (const auto* hello = std::get_if<Hello>(&message)) {
    note_certificate(peer());
    return greet(*hello, std::move(ticket));
  } else if (const auto* renewal = std::get_if<Request>(&message);
             renewal && std::holds_alternative<RenewCertificate>(renewal->question)) {
    send(encode(ToClient{renew_certificate(*services_.tls, *connection_, renewal->id)}));
  } else if (auto* asked = std::get_if<Request>(&message);
             asked && !sequencer_ && any_server_answers(asked->question)) {
    return queue_fetch(std::move(*asked), std::move(ticket));
  } else if (const auto* wish = std::get_if<Subscribe>(&message)) {
    subscribe(*wish, std::move(ticket));
  } else if (std::holds_alternative<Unsubscribe>(message)) {
    end_stream();
  } else if (const auto* watched = std::get_if<Watch>(&message)) {
    watch(watched->folders);
  } else if (const auto* presented = std::get_if<PresentHandles>(&message)) {
    caller_->handles->load_secret(services_.store.latest());
    if (!caller_->handles->present(presented->handles)) {
      audit(*connection_, AuditEvent::refusal, "presented a forged file handle");
    }
  } else if (auto* const neighbour = std::get_if<FromVolume>(&message)) {
    return hear_volume(std::move(*neighbour));
  } else if (!welcomed_) {
    return cut_off("a message came before the welcome");
  } else if (const auto* deduplicated = std::get_if<DeduplicatedBatch>(&message)) {
    Batch whole = duplicates_.restore(*deduplicated, services_.store.snapshot(), caller_->user,
                                      *caller_->handles, Clock::now());
    watch_pins();
    return pass_on(std::move(whole), std::move(ticket));
  } else if (auto* batch = std::get_if<Batch>(&message)) {
    return pass_on(std::move(*batch), std::move(ticket));
  } else if (auto* request = std::get_if<Request>(&message);
             request && !Sequencer::answers(*request)) {
    const auto* const backup = std::get_if<FetchBackup>(&request->question);
    if (backup && !in_snapshot(backup->top))
      return queue_live_backup(std::move(*request), std::move(ticket));
    queue_fetch(std::move(*request), std::move(ticket));
  } else if (const auto* open = std::get_if<KeepOpen>(&message)) {
    return keep_open(open->inos, ticket);
  } else {
    return to_sequencer(std::move(message), std::move(ticket));
  }
  // The sequencer sees none of those, but must know that the session lives.
  if (const auto now = connection_->last_heard(); welcomed_ && now > vouched_ + 250ms) {
    vouched_ = now;
    sequencer_->submit({caller_, Ping{}});
  }
}

void ConnectionHandler::greet(const Hello& hello, Ticket ticket) {
  if (sequencer_) return cut_off("a second hello");
  const Standing standing = services_.standing();
  sequencer_ = standing.sequencer;
  if (!sequencer_) return refuse(why_not(standing.guidance));
  session_ = hello.session;
  to_sequencer(hello, std::move(ticket));
}

void ConnectionHandler::pass_on(Batch batch, Ticket ticket) {
  if (!stays_in_its_volumes(peer(), batch)) return cut_off(kBarredVolume, true);
  if (services_.clock &&
      has_time_after(batch, services_.clock->now() + kFutureToleranceNanoseconds))
    return await_clock(std::move(batch), std::move(ticket), Clock::now());
  admit(std::move(batch), std::move(ticket));
}

// The sequencer would set such a time back. It may be this server that is behind.
void ConnectionHandler::await_clock(Batch batch, Ticket ticket, Clock::time_point arrived) {
  awaits_clock_ = !services_.clock->is_checked_since(arrived);
  if (!awaits_clock_) {
    admit(std::move(batch), std::move(ticket));
    return regulate();
  }
  regulate();
  const auto timer = std::make_shared<asio::steady_timer>(connection_->io(), 10ms);
  timer->async_wait([timer, arrived, weak = weak_from_this(), batch = std::move(batch),
                     ticket = std::move(ticket)](std::error_code) mutable {
    const auto self = weak.lock();
    if (self && !self->closed_) self->await_clock(std::move(batch), std::move(ticket), arrived);
  });
}

void ConnectionHandler::admit(Batch batch, Ticket ticket) {
  if (admission_.lets_by(batch)) return to_sequencer(std::move(batch), std::move(ticket));
  const StreamId stream = batch.stream;
  const size_t id = batch.id, bytes = batch.steps.size();
  const auto waiting = std::make_shared<Batch>(std::move(batch));
  ticket = issue_ticket(bytes_in_memory(*waiting));  // it may have been deduplicated
  admission_.enter(stream, id, bytes,
                   [this, waiting, ticket] { to_sequencer(std::move(*waiting), ticket); });
}

// In parts, so that the sequencer can serve others in between.
void ConnectionHandler::keep_open(std::span<const Ino> inos, const Ticket& ticket) {
  while (!inos.empty()) {
    const std::span part = inos.first(std::min(inos.size(), kInodesKeptOpenAtOnce));
    to_sequencer(KeepOpen{{part.begin(), part.end()}}, ticket);
    inos = inos.subspan(part.size());
  }
}

void ConnectionHandler::to_sequencer(ToServer message, Ticket ticket) {
  if (std::holds_alternative<Hello>(message)) ticket.reset();  // its Respond is kept for good
  const Clock::time_point arrived = Clock::now();
  Work work{caller_, std::move(message)};
  if (work.batch()) {
    work.wants = Wants::of(*work.batch(), services_.config.volume);
    ticket = issue_ticket(bytes_in_memory(*work.batch()) + work.wants.bytes());
  }
  work.respond = [self = weak_from_this(), ticket, arrived](ToClient answer) {
    later(self, [answer = std::move(answer), ticket, arrived,
                 given = Clock::now()](ConnectionHandler& handler) mutable {
      note_stage(Stage::answer, given);
      // Other answers may be meant to come late, as recalls do, or the news that a lock is free.
      if (std::holds_alternative<Judgement>(answer)) note_stage(Stage::whole, arrived);
      handler.deliver(std::move(answer));
    });
  };
  services_.log.confirm(sequencer_->epoch(),
                        [sequencer = sequencer_, work = std::move(work), arrived]() mutable {
                          note_stage(Stage::confirm, arrived);
                          sequencer->submit(std::move(work));
                        });
}

// These take no ticket. What they cost is bounded where their batches came in, and if this
// connection were not read, the releases of read locks would wait too.
void ConnectionHandler::hear_volume(FromVolume message) {
  AHEAD_CHECK(caller_->is_server);
  if (sequencer_ && !asker_) return cut_off("it spoke as a volume after a hello");
  if (!asker_) {
    const Standing standing = services_.standing();
    sequencer_ = standing.sequencer;
    if (!sequencer_) return refuse(why_not(standing.guidance));
    asker_ = std::make_shared<Asker>(Asker{[self = weak_from_this()](ToClient answer) {
      later(self, [answer = std::move(answer)](ConnectionHandler& handler) mutable {
        handler.deliver(std::move(answer));
      });
    }});
  }
  std::vector<Work> checks;
  for (auto& [id, body] : message.questions) {
    auto* const check = std::get_if<CheckGuesses>(&body);
    if (!check) continue;
    Work& work = checks.emplace_back(
        Work{Sequencer::caller_for(asker_, id, *check), std::move(check->batch)});
    work.wants = Wants::of(*work.batch(), services_.config.volume);
  }
  services_.log.confirm(
      sequencer_->epoch(), [sequencer = sequencer_, asker = asker_, message = std::move(message),
                            checks = std::move(checks)]() mutable {
        sequencer->run(
            [asker, message = std::move(message)](Sequencer& own) { own.hear(asker, message); });
        for (Work& work : checks) sequencer->submit(std::move(work));
      });
}

void ConnectionHandler::deliver(ToClient message) {
  if (auto* const answer = std::get_if<ToVolume>(&message))
    add_small_contents(services_.store.latest(), answer->judgement.facts);
  if (const auto* refusal = std::get_if<Refusal>(&message)) {
    return cut_off(refusal->reason, refusal->final);
  }
  if (auto* reply = std::get_if<Reply>(&message)) {
    audit_answer(*connection_, *reply);
    caller_->handles->sign(reply->facts.inodes);
  }
  if (auto* welcome = std::get_if<Welcome>(&message)) {
    welcome->now = wall_time().count();
    const uint32_t crowd = services_.counters.connections;
    if (crowd > services_.config.spread_above) welcome->crowd = crowd;
    welcomed_ = true;
    begin_stream(session_);
  }
  const auto complete = [this](Facts& facts) {
    // These are optional, and can make a verdict ten thousand times larger than its batch.
    if (memory_->unsent() < 2 * kSendBacklogBytes && !is_over_answer_budget())
      add_small_contents(services_.store.latest(), facts);
    caller_->handles->sign(facts.inodes);
  };
  if (auto* end = std::get_if<WarningEnd>(&message)) complete(end->facts);
  if (auto* judgement = std::get_if<Judgement>(&message)) {
    audit_answer(*connection_, *judgement);
    admission_.leave(judgement->verdict.stream, judgement->verdict.id);
    complete(judgement->facts);
    caller_->handles->sign(judgement->verdict.inodes);
    if (subscribed_) watch(folders_told(*judgement));
  }
  std::string bytes = encode(message);
  if (bytes.size() > kMaxMessageBytes) return cut_off("a batch was too large to answer");
  // Its messages were taken in before it stopped reading. It will send them again.
  if (!caller_->is_server && memory_->unsent_to_user() > 2 * kUserAnswerBytes &&
      memory_->unsent() > kSendBacklogBytes) {
    audit(*connection_, AuditEvent::refusal, "was cut off: it does not read its answers");
    return close();
  }
  send(std::move(bytes));
}

void ConnectionHandler::send(Message message, Lane lane) {
  const auto bytes = static_cast<ptrdiff_t>(message.payload().size() + kAnswerOverheadBytes);
  bytes_out_ += message.payload().size();
  memory_->add_unsent(bytes);
  message.attach({nullptr, [weak = weak_from_this(), bytes](void*) {
                    const auto self = weak.lock();
                    if (!self) return;
                    self->memory_->add_unsent(-bytes);
                    if (!self->awaits_reader_.exchange(false)) return;
                    later(weak, [](ConnectionHandler& handler) {
                      handler.regulate();
                      handler.run_fetches();
                    });
                  }});
  connection_->send(std::move(message), lane);
}

// Other volumes are not held back, since releases of read locks come the same way.
bool ConnectionHandler::is_over_answer_budget() const {
  return !caller_->is_server && memory_->unsent_to_user() > kUserAnswerBytes;
}

bool ConnectionHandler::must_read_first() {
  const auto has_too_much = [this] {
    return memory_->unsent() > (is_over_answer_budget() ? kLeastUnreadBytes : kNotReadingBytes);
  };
  if (!has_too_much()) return false;
  awaits_reader_ = true;  // before looking again, so that no message's end goes unnoticed
  return has_too_much();
}

void ConnectionHandler::cut_off(const std::string& reason, bool final) {
  audit(*connection_, AuditEvent::refusal, "was cut off: ", reason);
  refuse(reason, final);
}

void ConnectionHandler::refuse(const std::string& reason, bool final) {
  const Guidance guidance = services_.standing().guidance;
  send(encode(ToClient{Refusal{final, reason, guidance.sequencer, guidance.servers}}));
  connection_->finish();
}

void ConnectionHandler::sequencer_stopped(const SequencerThread* sequencer) {
  later(weak_from_this(), [sequencer](ConnectionHandler& self) {
    if (self.sequencer_.get() == sequencer)
      self.refuse(why_not(self.services_.standing().guidance));
  });
}

void ConnectionHandler::closed() {
  closed_ = true;
  following_.reset();
  memory_->hold_partial(0);
  admission_ = {};
  end_stream();
  if (!sequencer_) return;
  // This goes the way of its messages, so as to come after them.
  services_.log.confirm(
      sequencer_->epoch(), [sequencer = sequencer_, caller = caller_, asker = asker_] {
        if (asker) return sequencer->run([asker](Sequencer& own) { own.disconnect(asker); });
        sequencer->submit({caller});
      });
}

ConnectionHandler::Ticket ConnectionHandler::issue_ticket(size_t bytes) {
  const ptrdiff_t budgeted = bytes > kSmallMessageBytes ? bytes : 0;
  if (budgeted) memory_->add_unanswered(budgeted);
  bytes += kMessageOverheadBytes;
  unanswered_bytes_ += bytes;
  services_.counters.unanswered_bytes += bytes;
  regulate();
  return {nullptr, [weak = weak_from_this(), bytes, budgeted](void*) {
            const auto self = weak.lock();
            if (!self) return;
            if (budgeted) self->memory_->add_unanswered(-budgeted);
            self->unanswered_bytes_ -= bytes;
            self->services_.counters.unanswered_bytes -= bytes;
            if (self->paused_) later(weak, &ConnectionHandler::regulate);
          }};
}

bool ConnectionHandler::may_hold(size_t bytes) {
  if (!memory_->hold_partial(bytes)) return false;
  if (!watching_overdraft_) watch_overdraft();
  return true;
}

// The user's other connections wait for this one's message, and its sender may be a laptop that
// has been closed.
void ConnectionHandler::watch_overdraft() {
  watching_overdraft_ = memory_->has_overdraft();
  if (!watching_overdraft_) return;
  constexpr std::chrono::seconds kSilence(kOverdraftSilenceSeconds);
  const auto timer = std::make_shared<asio::steady_timer>(connection_->io(), kSilence);
  timer->async_wait([timer, weak = weak_from_this(), began = Clock::now()](std::error_code) {
    later(weak, [began](ConnectionHandler& self) {
      const bool silent = !self.paused_ && self.connection_->last_heard() < began + 1s;
      if (silent && self.memory_->has_overdraft()) return self.close();
      self.watch_overdraft();
    });
  });
}

void ConnectionHandler::regulate() {
  // When the server as a whole is full, each client may still have one message in hand.
  const auto must_wait = [this] {
    const bool crowded = services_.counters.unanswered_bytes > kMaxUnansweredBytesInAll;
    const bool roomy = services_.counters.unanswered_bytes < kMaxUnansweredBytesInAll / 2;
    const size_t extra = roomy ? std::min(admission_.bytes(), kBulkWindowBytes) : 0;
    return awaits_identity_ || holding_a_message_ || awaits_clock_ ||
           unanswered_bytes_ > (crowded ? 0 : kMaxUnansweredBytes + extra) || must_read_first();
  };
  if (!paused_ && !must_wait()) return;
  paused_ = true;  // before looking again, so that no ticket's end goes unnoticed
  if (must_wait()) return connection_->pause_reading();
  paused_ = false;
  connection_->resume_reading();
}

}  // namespace ahead::server

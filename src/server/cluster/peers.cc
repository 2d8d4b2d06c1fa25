#include "server/cluster/peers.h"

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <thread>

#include "base/log.h"
#include "base/program.h"
#include "wire/net/audit.h"

namespace ahead::server::cluster {
namespace {

constexpr std::string_view kUpgradeAllAtOnce =
    "stop every server of the share, upgrade them all, and start them again";

constexpr int kTicksToFail = 8;
// After a partition TCP would back off for minutes, where a new connection works at once.
constexpr int kTicksToRedial = 8 * kTicksToFail;
constexpr size_t kServiceThreads = 12;
constexpr std::chrono::seconds kLeavingLapsesAfter{15};  // whoever was removing it may have died

PeerReply reply_with(uint64_t id, Result<std::string> answer) {
  if (answer) return {.id = id, .body = std::move(*answer)};
  return {.id = id, .error = answer.error().code ?: EIO, .body = answer.error().message};
}

}  // namespace

const Report* PeerView::find(ServerId id) const {
  if (id == self.id) return &self;
  const auto report = std::ranges::find(heard, id, &Report::id);
  return report == heard.end() ? nullptr : &*report;
}

bool PeerView::majority(const std::function<bool(const Report&)>& agrees) const {
  const size_t count = std::ranges::count_if(membership().members, [&](const Member& member) {
    return member.votes && find(member.id) && agrees(*find(member.id));
  });
  return count >= membership().majority();
}

bool PeerView::hears_majority() const {
  return majority([](const Report&) { return true; });
}

bool PeerView::majority_has_room() const {
  return majority([](const Report& voter) { return !voter.full; });
}

FormatVersion PeerView::common_version() const {
  FormatVersion common = kNewestVersion;
  for (const Member& member : membership().members) {
    common = std::min(common, find(member.id) ? find(member.id)->newest_version : 0);
  }
  return common;
}

size_t PeerView::places_after(uint32_t seat) const {
  const std::vector<Member>& members = membership().members;
  const size_t own = std::ranges::find(members, self.id, &Member::id) - members.begin();
  return (own + members.size() - seat % members.size()) % members.size();
}

const Report* PeerView::holder_of(uint32_t seat) const {
  return find(membership().members[seat % membership().members.size()].id);
}

std::string PeerView::silent_servers() const {
  std::string text;
  for (const Member& member : membership().members) {
    if (!find(member.id)) text += concat(text.empty() ? "" : " and ", member.id);
  }
  return text;
}

struct Peers::Threads {
  asio::io_context io;
  asio::steady_timer timer{io};
  std::unique_ptr<Listener> listener;
  asio::thread_pool workers{kServiceThreads};
  std::thread poller;
};

Peers::Peers(const ClusterConfig& config, std::shared_ptr<Tls> tls, Report self)
    : config_(config),
      tls_(std::move(tls)),
      threads_(std::make_shared<Threads>()),
      self_(std::move(self)) {
  adopt(Membership(self_.membership));
}

Status Peers::start(Service service, QuickService quick_service) {
  quick_service_ = std::move(quick_service);
  service_ = std::move(service);
  const auto on_accept = [this](std::shared_ptr<Connection> connection) {
    if (!connection->peer().is_server()) {
      audit(*connection, AuditEvent::refusal, "was cut off: the peer port is for servers");
      connection->close();
      return Connection::Handlers{};
    }
    return Connection::Handlers{
        .on_message = [=, this](std::string message) { on_call(connection, std::move(message)); },
        .on_drained = [] {},
        .on_close = [](Error) {}};
  };
  const std::string address =
      config_.routed(listening(config_.local(*Address::parse(config_.address()))).text());
  auto listener = Listener::open(
      threads_->io, tls_,
      {.address = address,
       .on_accept = on_accept,
       .most_connections = std::min(kMaxPeerConnections, most_descriptors() / 8),
       .spare_descriptors = std::min(most_descriptors() / 8, kSpareDescriptors) / 2});
  AHEAD_TRY(listener);
  threads_->listener = std::move(*listener);
  asio::post(threads_->io, [this] { tick(); });
  threads_->poller = std::thread([this] {
    pthread_setname_np(pthread_self(), "peers");
    threads_->io.run();
  });
  return {};
}

void Peers::stop() {
  threads_->listener.reset();
  threads_->io.stop();
  if (threads_->poller.joinable()) threads_->poller.join();
  threads_->workers.stop();
  threads_->workers.join();
}

PeerView Peers::view() const {
  std::lock_guard lock(mutex_);
  PeerView view{.self = self_, .settled = true};
  for (const auto& [id, peer] : peers_) {
    if (peer.report) view.heard.push_back(*peer.report);
    if (peer.stranger) view.strangers.push_back(id);
    view.settled &= peer.tried;
  }
  return view;
}

void Peers::publish(const std::function<void(Report&)>& change) {
  std::lock_guard lock(mutex_);
  change(self_);
  find_sequencer();
}

void Peers::learn(const Membership& membership) {
  std::lock_guard lock(mutex_);
  if (membership.version > self_.membership.version) adopt(membership);
}

void Peers::learn(Epoch epoch) {
  publish([&](Report& self) {
    if (epoch > self.epoch) {
      self.epoch = epoch;
      self.leading = false;
    }
  });
}

void Peers::join(FoundingId founding) {
  std::lock_guard lock(mutex_);
  enter(founding);
}

bool Peers::take_left_behind() {
  std::lock_guard lock(mutex_);
  return std::exchange(is_left_behind_, false);
}

void Peers::enter(FoundingId founding) {
  const FoundingId before = std::exchange(self_.founding_id, founding);
  if (std::exchange(self_.has_no_past, false) || before == founding) return;
  is_left_behind_ = true;
  self_.trusted = self_.informed = self_.leading = false;
  self_.epoch = Epoch::none;
  self_.head = self_.membership.version = 0;
  self_.sightings.clear();
  for (auto& [id, peer] : peers_) peer.report.reset();
}

// An empty disk has nothing to lose. Any other goes over only to a majority that works without it.
void Peers::consider_joining(const Report& report) {
  if (config_.guest || report.has_no_past) return;  // a guest follows its host
  const size_t voters = std::ranges::count_if(peers_, [&](const auto& entry) {
    const std::optional<Report>& other = entry.second.stranger;
    return other && other->votes && other->founding_id == report.founding_id;
  });
  if (self_.has_no_past || (!self_.votes && voters >= report.membership.majority()))
    enter(report.founding_id);
}

void Peers::learn_head(Position committed) {
  std::lock_guard lock(mutex_);
  self_.head = std::max(self_.head, committed);
}

void Peers::note_roll_call(const RollCall& call) {
  const std::lock_guard lock(mutex_);
  roll_call_ = call;
  roll_called_at_ = Clock::now();
}

std::pair<std::optional<RollCall>, Clock::time_point> Peers::last_roll_call() const {
  const std::lock_guard lock(mutex_);
  return {roll_call_, roll_called_at_};
}

Position Peers::head() const {
  std::lock_guard lock(mutex_);
  return self_.head;
}

Position Peers::applied() const {
  std::lock_guard lock(mutex_);
  return self_.applied;
}

std::shared_ptr<PeerLink> Peers::link(ServerId id) const {
  std::lock_guard lock(mutex_);
  return peers_.contains(id) ? peers_.at(id).link : nullptr;
}

void Peers::tick() {
  std::lock_guard lock(mutex_);
  if (Clock::now() > told_to_leave_at_ + kLeavingLapsesAfter) self_.is_leaving = false;
  for (auto& [id, peer] : peers_) {
    if (!std::exchange(peer.asked, true)) {
      AskReport ask{.founding_id = self_.founding_id};
      // An empty disk enters the founding that comes with a membership, so that must be known.
      if (!self_.has_no_past && peer.report &&
          peer.report->membership.version < self_.membership.version)
        ask.membership = self_.membership;
      peer.link->call(Question(ask), [this, id](auto body) { on_report(id, body); });
    } else if (++peer.silent_ticks % kTicksToRedial == 0) {
      peer.link->hang_up();
    } else if (peer.silent_ticks >= kTicksToFail) {
      if (peer.report) log_warning("server ", id, " has fallen silent");
      peer.report.reset();
      peer.stranger.reset();
      peer.tried = true;
    }
  }
  find_sequencer();
  threads_->timer.expires_after(config_.failure_timeout / kTicksToFail);
  threads_->timer.async_wait([this](std::error_code) { tick(); });
}

void Peers::on_report(ServerId id, const Result<std::string>& body) {
  std::lock_guard lock(mutex_);
  if (!peers_.contains(id)) return;
  Peer& peer = peers_[id];
  auto report = body ? decode<Report>(*body) : std::nullopt;
  if (report && report->id != id) report.reset();
  // It would stop at the first entry that we logged, since that raises the cluster's version.
  if (report && report->newest_version < kOldestVersion) {
    if (!peer.is_too_old)
      log_error("server ", id, " runs version ", report->newest_version, ": ", kUpgradeAllAtOnce);
    peer = {.link = peer.link, .tried = true, .is_too_old = true};
    return find_sequencer();
  }
  if (peer.report && !body) log_warning("lost server ", id, ": ", body.error().message);
  peer = {.link = peer.link, .stranger = report, .tried = true};
  if (report) consider_joining(*report);
  if (report && !report->has_no_past &&
      (self_.has_no_past || report->founding_id != self_.founding_id)) {
    return find_sequencer();
  }
  std::swap(peer.report, peer.stranger);
  if (report) {
    auto seen = std::ranges::find(self_.sightings, id, &Sighting::id);
    if (seen == self_.sightings.end()) seen = self_.sightings.insert(seen, {.id = id});
    seen->mark = std::max(seen->mark, report->mark);
    self_.head = std::max(self_.head, report->head);
    if (report->epoch > self_.epoch) {
      self_.epoch = report->epoch;
      self_.leading = false;
    }
    if (report->membership.version > self_.membership.version) adopt(report->membership);
  }
  find_sequencer();
}

void Peers::on_call(const std::shared_ptr<Connection>& connection, std::string message) {
  // The call borrows from these bytes.
  const auto bytes = std::make_shared<const std::string>(std::move(message));
  const auto call = decode<PeerCall>(*bytes);
  // Every version begins a call with these two, so one that we cannot read still gets its reason.
  FormatVersion version = 0;
  uint64_t id = 0;
  Decoder{*bytes}(version, id);
  if (version < kOldestVersion || (!call && version > kNewestVersion)) {
    const Error mismatch{EPROTO,
                         concat("server ", config_.id, " speaks versions ", kOldestVersion, " to ",
                                kNewestVersion, ", not ", version, ": ",
                                version < kOldestVersion ? kUpgradeAllAtOnce : "upgrade it")};
    return connection->send(encode(reply_with(id, mismatch)));
  }
  if (!call) return connection->close();
  const bool wants_report = std::holds_alternative<AskReport>(call->request);
  std::unique_lock lock(mutex_);
  const auto serial = static_cast<uint64_t>(connection->peer().serial);
  if (serial < self_.membership.next_id && self_.membership.was_removed(serial)) {
    // The membership is all that it gets, so that it stops by itself.
    const Error refusal{EINVAL, concat("server ", serial, "'s credentials have been revoked")};
    const Report bare{.id = self_.id,
                      .membership = self_.membership,
                      .trouble = refusal.message,
                      .founding_id = self_.founding_id};
    return connection->send(
        encode(wants_report ? reply_with(call->id, encode(bare)) : reply_with(call->id, refusal)));
  }
  if (wants_report) {
    const auto& [told, founding, is_to_leave, roll_call] = std::get<AskReport>(call->request);
    if (roll_call) roll_call_ = roll_call, roll_called_at_ = Clock::now();
    self_.since_roll_call = std::chrono::nanoseconds(Clock::now() - roll_called_at_).count();
    if (is_to_leave) told_to_leave_at_ = Clock::now(), self_.is_leaving = true;
    if (told && told->version > self_.membership.version && told->find(self_.id)) {
      if (self_.has_no_past && !config_.guest) enter(founding);
      if (founding == self_.founding_id) adopt(*told);
    }
    return connection->send(Message::uncompressed(encode(reply_with(call->id, encode(self_)))));
  }
  lock.unlock();
  const auto answer = [connection, id](const Result<std::string>& body) {
    connection->send(Message::uncompressed(encode(reply_with(id, body))));
  };
  if (quick_service_ && quick_service_(call->request, bytes, answer)) return;
  if (const auto* add = std::get_if<AddServer>(&call->request)) {
    audit(*connection, AuditEvent::administration, "asks to add a server at ", add->address);
  } else if (const auto* remove = std::get_if<RemoveServer>(&call->request)) {
    audit(*connection, AuditEvent::administration, "asks to remove server ", remove->id);
  }
  asio::post(threads_->workers, [=, this, borrowed = bytes] {
    const PeerReply reply = reply_with(call->id, service_(call->request));
    connection->send(Message::uncompressed(encode(reply)),
                     reply.body.size() > kKiB ? Lane::bulk : Lane::urgent);
  });
}

void Peers::adopt(const Membership& membership) {
  self_.membership = membership;
  std::erase_if(peers_, [&](const auto& entry) {
    if (!membership.find(entry.first)) entry.second.link->hang_up();
    return !membership.find(entry.first);
  });
  for (const Member& member : membership.members) {
    if (member.id == self_.id || peers_.contains(member.id)) continue;
    peers_[member.id].link =
        std::make_shared<PeerLink>(threads_->io, tls_, config_.routed(member.address));
  }
}

void Peers::find_sequencer() {
  self_.sequencer = self_.leading ? self_.id : 0;
  for (const auto& [id, peer] : peers_) {
    if (peer.report && peer.report->leading && peer.report->epoch == self_.epoch) {
      self_.sequencer = id;
    }
  }
}

bool rest(std::stop_token stop, std::chrono::milliseconds time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace ahead::server::cluster

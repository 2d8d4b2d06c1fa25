#include "client/link/replica.h"

#include "wire/protocol/watching.h"

namespace ahead::client {
namespace {

using namespace std::chrono_literals;

constexpr auto kRestAfterFailure = 5s;
constexpr auto kIdlePing = 2s;
constexpr auto kLongestFailover = 2s;  // with its backlog
// A crowd spreads its dials out, since a handshake costs a server a millisecond or two.
constexpr auto kTimePerDial = 1ms;
constexpr size_t kFoldersPerWatch = 64 * 1024;

}  // namespace

void Replica::begin(const std::string& sequencer, Subscribe stream, uint32_t crowd) {
  if (!streaming_ || crowd == 0 || std::ranges::count(options_.servers(), chosen_) == 0) end();
  sequencer_ = sequencer;
  failed_.erase(sequencer);
  crowd_ = crowd;
  if (crowd > 0) stream_ = stream;
  next_dial_ = Clock::now() + jitter();
  kept_until_.reset();
  if (streaming_) {
    options_.tell_sequencer(Unsubscribe{});
    if (awaited_since_) awaited_since_ = Clock::now();
    // The larger the crowd, the more its handshakes would add to the backlog.
    const auto grace = std::min<Clock::duration>(2 * kTimePerDial * crowd, kLongestFailover);
    if (chosen_ == sequencer) kept_until_ = Clock::now() + grace + 2 * jitter();
  }
  check_in(0s);
}

void Replica::suspend() {
  if (!streaming_ || chosen_ == sequencer_) return end();
  failed_ = {std::exchange(sequencer_, {})};
  kept_until_ = Clock::now() + kLongestFailover;
  check_in(0s);
}

void Replica::end() {
  if (!sequencer_.empty()) failed_ = {sequencer_};
  sequencer_.clear();
  kept_until_.reset();
  stream_.reset();
  watched_ = {};
  streaming_ = false;
  timer_.cancel();
  is_ended_ = bool(connection_);
  hang_up();
}

bool Replica::takes(const Request& request) {
  if (!any_server_answers(request.question)) return false;
  if (stream_) return streaming_ && open_;
  if (sequencer_.empty() || !request.bulk) return false;
  // Not sooner, since some servers may then have yet to say that they are of another group.
  if (!connection_ && Clock::now() >= next_dial_) dial_one();
  return open_;
}

void Replica::ask(Request request, Session::OnReply on_reply) {
  const uint64_t id = request.id = ++last_request_;
  requests_[id] = {std::move(request), std::move(on_reply)};
  send(requests_[id].request);
  expect_answer();
}

bool Replica::watch(const std::vector<Ino>& folders) {
  if (auto added = note_watched(folders); open_ && !added.empty()) send(Watch{std::move(added)});
  return streaming_;
}

std::vector<Ino> Replica::note_watched(const std::vector<Ino>& folders) {
  std::vector<Ino> added;
  for (const Ino folder : folders) {
    if (!stream_ || watched_.contains(folder)) continue;
    if (watched_.size() == kMaxWatches) watched_.clear();  // as the server does
    watched_.insert(folder);
    added.push_back(folder);
  }
  return added;
}

void Replica::subscribe(const std::function<void(const ToServer&)>& tell) const {
  tell(*stream_);
  Watch watch;
  for (const Ino folder : watched_) {
    watch.folders.push_back(folder);
    if (watch.folders.size() == kFoldersPerWatch) tell(std::exchange(watch, {}));
  }
  tell(watch);
}

uint64_t Replica::bytes_sent() const {
  return closed_sent_ + (connection_ ? connection_->bytes_sent() : 0);
}

uint64_t Replica::bytes_received() const {
  return closed_received_ + (connection_ ? connection_->bytes_received() : 0);
}

std::string Replica::choose() {
  std::vector<std::string> servers = options_.servers();
  if (servers.empty()) servers = {sequencer_};
  std::erase_if(servers, [this](const std::string& server) {
    return failed_.contains(server) || (stream_ && server == sequencer_);
  });
  return servers.empty() ? "" : servers[random_() % servers.size()];
}

void Replica::dial_one() {
  chosen_ = choose();
  if (chosen_.empty()) failed_.clear(), chosen_ = choose();
  if (chosen_.empty()) return;
  connection_ = options_.dialer(io_, options_.tls, chosen_,
                                {.on_open = [this] { opened(); },
                                 .on_message = [this](std::string bytes) { receive(bytes); },
                                 .on_drained = [] {},
                                 .on_close = [this](Error) { closed(); }});
}

void Replica::opened() {
  if (hung_up_) return;
  open_ = true;
  if (!stream_) return;
  subscribe([this](const ToServer& message) { send(message); });
  expect_answer();
}

void Replica::receive(const std::string& bytes) {
  if (!open_) return;
  auto message = decode<ToClient>(bytes);
  if (!message) return hang_up();
  if (requests_.empty()) awaited_since_.reset();
  if (auto* reply = std::get_if<Reply>(&*message)) return on_reply(std::move(*reply));
  if (auto* changes = std::get_if<Changes>(&*message); changes && stream_) {
    if (!std::exchange(streaming_, true)) options_.tell_sequencer(Unsubscribe{});
    note_point(options_.seen, changes->point);
    return options_.on_changes(std::move(*changes));
  }
  // A server that hears no sequencer has no changes to tell.
  const auto* pong = std::get_if<Pong>(&*message);
  if (!pong || (pong->sequencer.empty() && !kept_until_ && !options_.is_sequencer_late()))
    hang_up();
}

void Replica::on_reply(Reply reply) {
  const auto found = requests_.find(reply.id);
  if (found == requests_.end()) return;
  note_point(options_.seen, reply.point);
  if (std::vector<Ino> folders = folders_told(reply); stream_) {
    note_watched(folders);
  } else if (!folders.empty()) {
    options_.tell_sequencer(Watch{std::move(folders)});
  }
  if (reply.more) return found->second.on_reply(std::move(reply));
  const Open open = std::move(requests_.extract(found).mapped());
  if (requests_.empty()) awaited_since_.reset();
  open.on_reply(std::move(reply));
}

void Replica::hang_up() {
  open_ = false;
  hung_up_ = bool(connection_);
  if (connection_) connection_->close();
}

void Replica::closed() {
  closed_sent_ = bytes_sent();
  closed_received_ = bytes_received();
  connection_.reset();
  open_ = hung_up_ = false;
  awaited_since_.reset();
  kept_until_.reset();
  // Meanwhile the sequencer takes the fetches, and after a failover it has no room to spare.
  if (!std::exchange(is_ended_, false)) {
    failed_.insert(chosen_);
    next_dial_ = Clock::now() + (choose().empty() ? kRestAfterFailure : 0s) + jitter();
  }
  if (std::exchange(streaming_, false)) {
    subscribe(options_.tell_sequencer);
    options_.on_changes({.missed = true});
  }
  for (auto& [id, open] : std::exchange(requests_, {})) {
    options_.ask_sequencer(std::move(open.request), std::move(open.on_reply));
  }
  if (stream_) check_in(0s);
}

Clock::duration Replica::patience() const {
  return std::chrono::nanoseconds(options_.timing.round_trip()) + 400ms;
}

Clock::duration Replica::jitter() { return kTimePerDial * int(random_() % (crowd_ + 1)); }

void Replica::expect_answer() {
  if (awaited_since_) return;
  awaited_since_ = Clock::now();
  check_in(patience());
}

void Replica::check_in(Clock::duration delay) {
  timer_.expires_at(std::min(Clock::now() + delay, kept_until_.value_or(Clock::time_point::max())));
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) check();
  });
}

void Replica::check() {
  const Clock::time_point now = Clock::now();
  const bool is_overdue = kept_until_ && now >= *kept_until_;
  if (sequencer_.empty() && (is_overdue || !streaming_)) return end();
  if (is_overdue) {
    kept_until_.reset();
    is_ended_ = true;
    return hang_up();
  }
  if (!connection_) {
    if (stream_) {
      if (now >= next_dial_) {
        dial_one();
      } else {
        check_in(next_dial_ - now);
      }
    }
    return;
  }
  if (!open_) return;
  const Clock::duration silence =
      now - std::max(connection_->last_heard(), awaited_since_.value_or(Clock::time_point()));
  if (awaited_since_ && silence < patience()) return check_in(patience() - silence);
  if (awaited_since_ && streaming_ && silence < kLongestFailover && options_.is_sequencer_late())
    return check_in(patience() / 4);
  if (awaited_since_) return hang_up();
  if (!stream_) return;
  if (silence < kIdlePing) return check_in(kIdlePing - silence);
  send(Ping{});
  expect_answer();
}

}  // namespace ahead::client

// The link's connections and messages. link_watch.cc has what it does as time passes.
#include "client/link/link.h"

#include <algorithm>
#include <random>

#include "base/clock.h"
#include "base/log.h"
#include "wire/protocol/watching.h"

namespace ahead::client {
namespace {

using namespace std::chrono_literals;

constexpr auto kAfterRefusal = 10s;  // each attempt is a line in the server's log
// Over a longer time, the two machines' clocks could drift enough to spoil a measured round trip.
constexpr Time kLongestTimedHold = 2 * kSecond;

Time nanoseconds(auto moment) { return moment.time_since_epoch() / 1ns; }

}  // namespace

Link::Link(asio::io_context& io, Options options)
    : io_(io),
      options_(std::move(options)),
      session_([this](std::string message,
                      Lane lane) { current_->connection->send(std::move(message), lane); },
               std::bind_front(&Link::send_bulk, this), options_.handles_for, options_.doubts_about,
               options_.deadlines_in ? deadlines() : Session::Deadlines{}),
      timer_(io),
      replica_(io, {options_.tls, std::bind_front(&Link::addresses_for_reading, this), timing_,
                    std::bind_front(&Link::ask_sequencer, this), std::bind_front(&Link::tell, this),
                    std::bind_front(&Link::is_sequencer_late, this), options_.on_changes, seen_,
                    options_.dialer}),
      seen_(options_.seen_earlier[options_.volume]),
      last_contact_(Clock::now()) {
  // A link that has no Router, as in the lab's load, keeps track of promotions by itself.
  if (!options_.promotion) {
    const auto own = std::make_shared<Promotion>();
    options_.promotion = own.get();
    options_.on_promotion = [this, own](const Promotion& later) {
      *own = later;
      if (was_welcomed()) leave_site(false);
    };
  }
  std::random_device random;
  session_id_ = options_.session;
  if (session_id_ == SessionId{}) session_id_ = SessionId{uint64_t{random()} << 32 | random()};
  for (const std::string& address : options_.servers) servers_.push_back({address});
  tick_in(0s);
}

std::shared_ptr<const Batch> Link::submit(Batch batch, Session::OnJudgement done,
                                          Deduplication deduplication) {
  expect_answer();
  return session_.submit(std::move(batch), std::move(done), std::move(deduplication));
}

void Link::send_bulk(std::function<std::string()> make) {
  if (options_.packer) return options_.packer->send(current_->connection, std::move(make));
  current_->connection->send(make(), Lane::bulk);
}

void Link::ask(Request::Question question, Lane lane, Session::OnReply on_reply) {
  route(std::make_shared<Asking>(std::move(question), lane, std::move(on_reply)));
}

void Link::route(const std::shared_ptr<Asking>& asking) {
  note_use();
  Session::OnReply take = std::bind_front(&Link::on_reply, this, asking);
  Request request{.question = asking->question,
                  .bulk = asking->lane == Lane::bulk,
                  .wants_office_keys = options_.wants_office_keys};
  if (options_.spreads && replica_.takes(request))
    return replica_.ask(std::move(request), std::move(take));
  ask_sequencer(std::move(request), std::move(take));
}

void Link::on_reply(const std::shared_ptr<Asking>& asking, Reply reply) {
  note_use();
  // A request is sent again after a reconnect, to a server that has seen none of its handles.
  if (std::exchange(asking->presented_to, welcomes_) != welcomes_) {
    asking->presented = {};
    asking->missing.clear();
  }
  std::erase_if(reply.facts.gone, [&](Ino ino) {
    const bool again = asking->presented.could_help(ino, options_.handles_for);
    if (again) asking->missing.push_back(ino);
    return again;
  });
  if (reply.more) return asking->on_reply(std::move(reply));

  if (reply.error == ESTALE && asking->found_some) reply.error = 0;
  std::ranges::copy(std::exchange(reply.unvisited, {}), std::back_inserter(asking->unvisited));
  if (asking->missing.empty() || (reply.error != 0 && reply.error != ESTALE)) {
    reply.unvisited = std::move(asking->unvisited);
    return asking->on_reply(std::move(reply));
  }
  asking->found_some = std::exchange(reply.error, 0) == 0;
  reply.more = true;
  asking->on_reply(std::move(reply));
  for (const PresentHandles& message : asking->presented.take()) {
    tell(message);
    replica_.tell(message);
  }
  asking->question = narrowed_to(std::move(asking->question), std::exchange(asking->missing, {}));
  route(asking);
}

void Link::ask_sequencer(Request request, Session::OnReply on_reply) {
  expect_answer();
  session_.ask(std::move(request), std::move(on_reply));
}

void Link::tell(const ToServer& message) {
  // A client that is busy in any volume renews its leases in all.
  if (!std::holds_alternative<KeepLeases>(message)) note_use();
  if (!current_) return;
  // A job can send these without end, and nothing answers them. A lost one costs only time.
  if (std::holds_alternative<AskWarnings>(message) &&
      current_->connection->queued_bytes() > kJobMessageBytes)
    return;
  current_->connection->send(encode(message));
}

void Link::watch(std::vector<Ino> folders) {
  note_use();
  if (!replica_.watch(folders)) tell(Watch{std::move(folders)});
}

// The server does not answer this, so the handles cannot wait for a refusal.
void Link::keep_open(std::vector<Ino> inos) {
  PresentedHandles handles;
  for (const Ino ino : inos) handles.could_help(ino, options_.handles_for);
  for (const PresentHandles& message : handles.take()) tell(message);
  tell(KeepOpen{std::move(inos)});
}

void Link::measure_round_trip() {
  if (current_) ping(*current_);
}

void Link::stop(Error why) {
  may_knock_at_.reset();
  if (std::exchange(stopped_, true)) return;
  end_first_search();
  for (Line& line : lines_) close(line);
  replica_.end();
  give_up(std::move(why));
  set_trouble(failure_.message);
}

// A client that is starting gives up. Otherwise new credentials may come, or a clock be set right.
void Link::turn_away(std::string why) {
  if (stopped_) return;
  stop({EACCES, std::move(why)});
  if (!options_.is_first) may_knock_at_ = Clock::now() + kAfterRefusal;
}

void Link::knock_again() {
  may_knock_at_.reset();
  stopped_ = false;
  failure_ = {};
  last_contact_ = Clock::now();
  for (Server& server : servers_) server = {server.address};
  set_trouble("");
}

std::string Link::sequencer() const { return current_ ? current_->server->address : ""; }

uint64_t Link::bytes_sent() const {
  uint64_t bytes = closed_sent_ + replica_.bytes_sent();
  for (const Line& line : lines_) bytes += line.connection->bytes_sent();
  return bytes;
}

uint64_t Link::bytes_received() const {
  uint64_t bytes = closed_received_ + replica_.bytes_received();
  for (const Line& line : lines_) bytes += line.connection->bytes_received();
  return bytes;
}

void Link::dial_server(Server& server) {
  Line& line = lines_.emplace_back(Line{.server = &server, .dialled = Clock::now()});
  line.silent_since = line.dialled;
  line.connection =
      options_.dialer(io_, options_.tls, address_of(options_.volume, server.address),
                      {.on_open =
                           [this, &line] {
                             line.open = true;
                             ping(line);
                           },
                       .on_message = [this, &line](std::string bytes) { receive(line, bytes); },
                       .on_drained = [] {},
                       .on_close = [this, &line](Error why) { on_close(line, why); }});
}

void Link::ping(Line& line) {
  line.last_ping = Clock::now();
  if (!line.silent_since) line.silent_since = line.last_ping;
  line.connection->send(encode(ToServer(Ping{
      .sent = nanoseconds(line.last_ping), .wants_news = true, .site = options_.promotion->site})));
}

void Link::leave_site(bool for_good) {
  has_left_ |= for_good;
  for (Line& line : lines_) {
    if (!line.closed) line.open ? show_writ(line) : close(line);
  }
  replica_.end();
  for (Server& server : servers_) server = {server.address};
  hint_.clear();
  may_have_moved_ = true;
  at_standby_.reset();
  tick_in(0s);
}

void Link::show_writ(Line& line) {
  const Promotion& latest = *options_.promotion;
  line.connection->send(encode(ToServer(Ping{.site = latest.site, .writ = latest.writ})));
  line.connection->finish();
  give_line_up(line);
}

void Link::close(Line& line) {
  line.connection->close();
  give_line_up(line);
}

void Link::give_line_up(Line& line) {
  line.closed = true;
  if (current_ != &line) return;
  current_ = nullptr;
  replica_.suspend();
  session_.disconnected();
  tick_in(0s);
}

void Link::receive(Line& line, const std::string& bytes) {
  if (line.closed) return;
  auto message = decode<ToClient>(bytes);
  if (!message) return on_refusal(line, {.reason = "it sent a malformed message"});
  line.silent_since.reset();
  if (const auto* pong = std::get_if<Pong>(&*message)) return on_pong(line, *pong);
  if (const auto* welcome = std::get_if<Welcome>(&*message)) return on_welcome(line, *welcome);
  if (const auto* refusal = std::get_if<Refusal>(&*message)) return on_refusal(line, *refusal);
  if (&line != current_ || std::holds_alternative<ToVolume>(*message)) return;
  if (auto* changes = std::get_if<Changes>(&*message)) {
    if (is_unused_) return;  // Every session hears of the volume's root, unasked.
    note_point(seen_, changes->point);
    return options_.on_changes(std::move(*changes));
  }
  if (const auto* news = std::get_if<LeaseNews>(&*message)) {
    if (options_.on_leases) options_.on_leases(options_.volume, *news);
    return;
  }
  if (auto* warning = std::get_if<Warning>(&*message)) {
    if (options_.on_warning) options_.on_warning(options_.volume, std::move(*warning));
    return;
  }
  if (auto* end = std::get_if<WarningEnd>(&*message)) {
    note_point(seen_, end->point);
    if (options_.on_warning_end) options_.on_warning_end(options_.volume, std::move(*end));
    return;
  }
  last_contact_ = awaited_since_ = Clock::now();
  set_trouble("");
  const auto take = [this](auto& answer) {
    note_point(seen_, answer.point);
    replica_.watch(folders_told(answer));
    session_.receive(std::move(answer));
  };
  auto* const reply = std::get_if<Reply>(&*message);
  if (reply) {
    take(*reply);
  } else {
    auto& judgement = std::get<Judgement>(*message);
    const bool has_stepped = judgement.time_of_day != 0 &&
                             timing_.note_past_reading(wall_time().count(), judgement.time_of_day);
    if (has_stepped && options_.on_timing) options_.on_timing();
    options_.on_fullness(options_.volume, judgement.is_full);
    take(judgement);
  }
}

std::optional<bool> Link::is_volume_known() const {
  if (welcomes_ > 0) return true;
  std::optional<bool> is_known;
  for (const Server& server : servers_) {
    if (server.holds_volume)
      is_known = is_known.value_or(false) || server.reason != Pong::kNoSuchVolume;
  }
  return is_known;
}

void Link::on_pong(Line& line, const Pong& pong) {
  // First, since that site has retired the servers that are to be shown its writ.
  if (pong.promotion && pong.promotion->site > options_.promotion->site)
    options_.on_promotion(*pong.promotion);
  options_.tls->retire_servers(pong.retired_servers);
  if (line.closed) return;
  if (pong.epoch != 0 && site_of_epoch(pong.epoch) < options_.promotion->site)
    return show_writ(line);
  // It has yet to read its own table, and cannot say what its site lacks.
  if (site_of_epoch(pong.epoch) > options_.promotion->site) return;
  line.will_tell = pong.will_tell;
  Server& server = *line.server;
  const bool held_volume = server.holds_volume.value_or(false);
  server = {
      .address = server.address, .holds_volume = pong.elsewhere.empty(), .reason = pong.reason};
  for (Line& other : lines_) {
    if (other.server == &server && &other != &line && &other != current_ && !other.said_hello) {
      close(other);
    }
  }
  if (!pong.elsewhere.empty()) return note_elsewhere(line, pong, held_volume);
  if (pong.epoch == 0) return note_hint(pong.sequencer);

  // The same sequencer on a newer connection: the older one has lost its way, as through a NAT.
  const bool outran = current_ && current_ != &line && pong.epoch == epoch_ &&
                      current_->connection->last_heard() < line.dialled;
  const bool greets = !line.said_hello && (!current_ || pong.epoch > epoch_ || outran);
  if (!line.said_hello && !greets) return;
  if (pong.held > kLongestTimedHold) return ping(line);
  hint_.clear();
  at_standby_ = pong.at_standby;
  options_.on_fullness(options_.volume, pong.is_full);
  const Time our_now = wall_time().count();  // first, so that it lies within the round trip
  const Time steady_now = nanoseconds(Clock::now());
  timing_.add_sample(std::max<Time>(steady_now - pong.sent - pong.held, 1), our_now, pong.now);
  if (options_.on_timing) options_.on_timing();
  setback_.note(our_now + timing_.clock_offset() - steady_now, steady_now);
  if (greets) {
    line.said_hello = true;
    line.claimed = seen_;
    line.connection->send(encode(
        ToServer(Hello{.session = session_id_,
                       .connection = ++hellos_,
                       .oldest_version = kOldestVersion,
                       .setback = setback_.amount(),
                       .seen = seen_,
                       .share_clock_ahead =
                           options_.share_timing ? options_.share_timing->ahead_of(timing_) : 0})));
  }
  if (&line != current_) return;
  note_cluster(pong);
  if (!session_.waiting()) last_contact_ = Clock::now();
  consider_resting(pong.is_idle);
}

// Both change under a connection that lasts: by the upgrade of a follower, or its replacement.
void Link::note_cluster(const Pong& pong) {
  if (pong.version > version_) version_ = pong.version;
  // The sequencer leaves out a server that is silent just now, so only a new one is news.
  const auto is_known = [this](const std::string& member) {
    return std::ranges::count(options_.members, member) > 0;
  };
  if (!options_.discover_servers || pong.members.size() > kMaxKnownServers ||
      std::ranges::all_of(pong.members, is_known))
    return;
  options_.members = pong.members;
  if (options_.on_members) options_.on_members(options_.volume, options_.members);
}

void Link::on_welcome(Line& line, const Welcome& welcome) {
  if (!line.said_hello || &line == current_ || (current_ && welcome.epoch < epoch_)) {
    return close(line);
  }
  if (site_of_epoch(welcome.epoch) < options_.promotion->site) return show_writ(line);
  if (const Status followed = follow_history(line, welcome); !followed) {
    if (options_.on_gone_back) options_.on_gone_back(followed.error());
    return stop(followed.error());
  }
  if (current_) close(*current_);
  current_ = &line;
  last_sequencer_ = line.server;
  epoch_ = welcome.epoch;
  end_first_search();
  version_ = welcome.version;
  welcomes_++;
  keep_locks_within(std::chrono::nanoseconds(welcome.lock_lease));
  may_have_moved_ = false;
  for (Line& other : lines_) {
    if (other.server->holds_volume == false && &other != &line) close(other);
  }
  const bool spreads = options_.spreads && addresses_for_reading().size() > 1;
  replica_.begin(address_of(options_.volume, line.server->address), {welcome.cluster, session_id_},
                 spreads ? welcome.crowd : 0);
  if (const Status accepted = options_.on_welcome(welcome); !accepted) {
    return stop(accepted.error());
  }
  last_contact_ = Clock::now();
  reading_ = {};
  reading_.note(welcome.clock);
  session_.connected();
}

Session::Deadlines Link::deadlines() {
  Session::Deadlines all = options_.deadlines_in(options_.volume);
  all.alive_at = [this] { return reading_.at(current_->connection->last_heard()); };
  all.is_to_be_sent_again = [this, hear = all.is_to_be_sent_again](const Verdict& verdict) {
    reading_.note(verdict.clock);
    return hear(verdict);
  };
  return all;
}

Status Link::follow_history(const Line& line, const Welcome& welcome) {
  if (welcome.has_gone_back && welcomes_ > 0) {
    return Error{EIO,
                 welcome.cluster != cluster_
                     ? "the servers now hold another share, as after a restore: restart the client"
                     : "the servers have lost changes that this client has seen, as after the loss "
                       "of their disks: restart the client"};
  }
  cluster_ = welcome.cluster;
  if (!welcome.point) return {};  // an older server has checked nothing
  std::erase_if(seen_, [&](const LogPoint& point) {
    return welcome.has_gone_back || (point.position <= welcome.point->position &&
                                     std::ranges::count(line.claimed, point) > 0);
  });
  note_point(seen_, welcome.point);
  return {};
}

void Link::on_refusal(Line& line, const Refusal& refusal) {
  line.server->reason = refusal.reason;
  if (refusal.final) return stop({EIO, line.server->address + ": " + refusal.reason});
  // That goes by the certificate alone, so a server that is down would say the same.
  if (refusal.is_barred && epoch_ == 0)
    return turn_away(line.server->address + ": " + refusal.reason);
  // A client that has work in hand waits for the directory to come back. One that is starting must
  // not hang a user whom it never knew, such as a shared host's own service accounts.
  if (refusal.is_unknown_user && options_.is_first && epoch_ == 0) {
    line.server->refuses_us = true;
    line.server->problem = refusal.reason;
  }
  note_hint(refusal.sequencer);
  close(line);
}

void Link::on_close(Line& line, const Error& why) {
  Server& server = *line.server;
  if (!line.closed) {
    if (&line == current_) log_warning("lost ", why.message);
    server.problem = why.message.substr(line.connection->peer_address().size() + std::strlen(": "));
    server.refuses_us = why.code == EACCES;
    close(line);
  }
  // Spread out, so that a firm's clients do not all come back in the same instant.
  const auto pause =
      server.refuses_us ? kAfterRefusal : 20ms * (1 << std::min(server.failures++, 4));
  server.next_dial = Clock::now() + pause + pause * (static_cast<uint64_t>(session_id_) % 64) / 64;
  closed_sent_ += line.connection->bytes_sent();
  closed_received_ += line.connection->bytes_received();
  lines_.remove_if([&](const Line& other) { return &other == &line; });
  if (is_shut_out() && epoch_ == 0) {
    turn_away(server.address + ": " + server.problem);
  }
}

// The servers of other groups have no say: they let in a host that is barred from this volume.
// But if it is we who refuse a server, such as a removed one, the volume may have moved to them.
bool Link::is_shut_out() const {
  const auto is_no_use = [](const Server& one) {
    return one.refuses_us || one.holds_volume == false;
  };
  const auto has_judged_us = [](const Server& one) {
    return one.refuses_us && !one.problem.starts_with("its credentials");
  };
  return std::ranges::any_of(servers_, has_judged_us)
             ? std::ranges::all_of(servers_, is_no_use)
             : !servers_.empty() && std::ranges::all_of(servers_, &Server::refuses_us);
}

void Link::note_elsewhere(Line& line, const Pong& pong, bool is_news) {
  may_have_moved_ |= is_news;
  for (const std::string& address : pong.elsewhere) {
    const bool is_known = std::ranges::count(servers_, address, &Server::address) > 0;
    if (is_known || !options_.discover_servers || servers_.size() >= kMaxKnownServers) continue;
    servers_.push_back({address});
    options_.servers.push_back(address);
  }
  sent_on_at_ = Clock::now();
  if (!may_have_moved_ && (current_ ? !current_->silent_since : epoch_ == 0)) close(line);
}

std::vector<std::string> Link::addresses_for_reading() const {
  std::vector<std::string> addresses;
  for (const Server& server : servers_) {
    if (server.holds_volume != false && std::ranges::count(options_.servers, server.address) > 0) {
      addresses.push_back(address_of(options_.volume, server.address));
    }
  }
  return addresses;
}

void Link::note_hint(const std::string& address) {
  if (!options_.discover_servers || address.empty() || address == hint_) return;
  hint_ = address;
  hinted_since_ = Clock::now();
}

}  // namespace ahead::client

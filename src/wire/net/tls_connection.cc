#include "wire/net/tls_connection.h"

#include <netinet/tcp.h>

#include <asio/post.hpp>

#include "base/audit_log.h"
#include "base/clock.h"
#include "base/log.h"
#include "wire/net/address.h"
#include "wire/net/congestion.h"
#include "wire/net/linger.h"

namespace ahead::inline wire {
namespace {

using asio::ip::tcp;

constexpr std::chrono::seconds kPatience(kHandshakeSeconds);  // to open, or to finish
constexpr size_t kSendBytes = 4 * kRecordBytes;               // for one system call
constexpr int kRecordsPerTurn = 16;  // before the thread's other connections have one
constexpr std::chrono::milliseconds kTimePerTurn(1);
constexpr std::chrono::seconds kHandshakeLostAfter(3);  // beyond three round trips

Error to_error(const std::error_code& error) {
  const bool is_errno = error.category() == asio::error::get_system_category();
  return {is_errno ? error.value() : EHOSTUNREACH, error.message()};
}

// The kernel then ends the connection if bytes stay unacknowledged for so long. 0 lifts the limit.
void limit_resending(tcp::socket& socket, Clock::duration limit) {
  const unsigned milliseconds = limit / std::chrono::milliseconds(1);
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &milliseconds,
               sizeof milliseconds);
}

}  // namespace

std::shared_ptr<Connection> dial(asio::io_context& io, std::shared_ptr<Tls> tls,
                                 const std::string& address, Connection::Handlers handlers) {
  auto connection = std::make_shared<TlsConnection>(io, std::move(tls), TlsSession::Side::dialing);
  asio::post(io, [connection, address, handlers = std::move(handlers)]() mutable {
    connection->dial(address, std::move(handlers));
  });
  return connection;
}

TlsConnection::TlsConnection(asio::io_context& io, std::shared_ptr<Tls> tls, TlsSession::Side side)
    : io_(io),
      tls_(std::move(tls)),
      socket_(io),
      deadline_(io),
      session_(*tls_, side),
      last_heard_(Clock::now()) {}

void TlsConnection::dial(const std::string& address, Handlers handlers) {
  handlers_ = std::move(handlers);
  peer_address_ = address;
  const auto [place, route] = split_route(address);
  const auto parsed = Address::parse(place);
  if (!parsed) return fail(parsed.error());
  if (route.size() > UINT8_MAX) return fail({EINVAL, "the route is too long"});
  route_ = route;
  if (!route.empty()) session_.ask_for_route(route);
  close_at(Clock::now() + kPatience);

  std::error_code is_a_name;
  const auto ip = asio::ip::make_address(parsed->host, is_a_name);
  if (!is_a_name) return connect({tcp::endpoint(ip, parsed->port)});
  await_addresses(HostName::look_up(parsed->host), parsed->port);
}

// It polls, since the look-up's thread may outlive `io_`, and so must post nothing to it.
void TlsConnection::await_addresses(const std::shared_ptr<const HostName>& host, uint16_t port) {
  if (stage_ == Stage::closed) return;
  const auto addresses = host->addresses();
  if (!addresses) {
    const auto timer = std::make_shared<asio::steady_timer>(io_, std::chrono::milliseconds(2));
    return timer->async_wait([self = shared_from_this(), timer, host, port](std::error_code) {
      self->await_addresses(host, port);
    });
  }
  if (!*addresses) return fail(addresses->error());
  std::vector<tcp::endpoint> endpoints;
  for (const asio::ip::address& address : **addresses) endpoints.emplace_back(address, port);
  connect(endpoints);
}

void TlsConnection::accept(Socket socket, std::string route, Acceptor on_accept, Offload offload) {
  if (stage_ == Stage::closed) return;
  route_ = std::move(route);
  offload_ = std::move(offload);
  socket_ = std::move(socket);
  on_accept_ = std::move(on_accept);
  std::error_code ignored;
  const tcp::endpoint remote = socket_.remote_endpoint(ignored);
  peer_address_ = Address{remote.address().to_string(), remote.port()}.text();
  close_at(Clock::now() + kPatience);
  start_handshake();
}

// One such wait is pending until the connection closes, which keeps it alive even while paused.
void TlsConnection::close_at(Clock::time_point deadline) {
  // An io_context that is destroyed drops the wait. The handlers may hold the connection, so they
  // must go with it.
  const auto abandon = [self = shared_from_this()](TlsConnection*) { self->handlers_ = {}; };
  std::unique_ptr<TlsConnection, decltype(abandon)> anchor(this, abandon);
  deadline_.expires_at(deadline);
  deadline_.async_wait([anchor = std::move(anchor)](std::error_code) mutable {
    TlsConnection& self = *anchor.release();
    if (self.deadline_.expiry() <= Clock::now()) self.fail({ETIMEDOUT, "no answer"});
  });
}

// Asio would open the socket without close-on-exec. A child that was started meanwhile, such as
// fusermount3, would then keep the connection open for good.
void TlsConnection::connect(const std::vector<tcp::endpoint>& endpoints) {
  if (stage_ == Stage::closed) return;
  if (endpoints.empty()) return fail({EHOSTUNREACH, "the name has no address"});
  auto connected =
      [self = shared_from_this(), began = Clock::now(),
       others = std::vector(endpoints.begin() + 1, endpoints.end())](std::error_code error) {
        if (error) return others.empty() ? self->fail(to_error(error)) : self->connect(others);
        if (self->stage_ == Stage::closed) return;
        // A busy server's kernel still acknowledges a handshake. One that a failing VPN has lost
        // must not be taken to be waiting for its turn.
        limit_resending(self->socket_, kHandshakeLostAfter + 3 * (Clock::now() - began));
        self->start_handshake();
      };
  const tcp protocol = endpoints.front().protocol();
  std::error_code error;
  socket_.close(error);
  const int fd = ::socket(protocol.family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (fd < 0) error.assign(errno, asio::error::get_system_category());
  if (fd >= 0 && socket_.assign(protocol, fd, error)) ::close(fd);
  if (error) return void(asio::post(io_, std::bind_front(std::move(connected), error)));
  socket_.async_connect(endpoints.front(), std::move(connected));
}

void TlsConnection::start_handshake() {
  const int fd = socket_.native_handle(), on = 1;
  ::setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  ::setsockopt(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kUnsentSocketBytes, sizeof kUnsentSocketBytes);
  ::setsockopt(fd, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
  session_.attach(fd);
  handshake();
}

void TlsConnection::handshake() {
  if (!offload_) return after_handshake_step(session_.handshake());
  offloaded_ = true;
  offload_([self = shared_from_this()]() mutable {
    auto peer = self->session_.handshake();
    asio::io_context& io = self->io_;
    asio::post(io, [self = std::move(self), peer = std::move(peer)] {
      self->offloaded_ = false;
      if (self->stage_ != Stage::closed) self->after_handshake_step(peer);
    });
  });
}

void TlsConnection::after_handshake_step(Result<std::optional<Principal>> peer) {
  const Status flushed = session_.flush();
  if (!peer) {
    close_gently(std::move(socket_));  // so that the alert arrives
    return fail(peer.error());
  }
  if (!flushed) return fail(flushed.error());
  if (*peer && on_accept_ && session_.route_asked_for() != route_) {
    return fail({EPROTO, "its route was changed on the way"});
  }
  if (*peer) return opened(std::move(**peer));
  when_ready(session_.unflushed() ? Socket::wait_write : Socket::wait_read,
             &TlsConnection::handshake);
}

void TlsConnection::opened(Principal peer) {
  peer_ = std::move(peer);
  offload_ = {};
  stage_ = Stage::open;
  last_heard_ = Clock::now();
  close_at(Clock::time_point::max());
  if (!on_accept_) limit_resending(socket_, {});
  // Servers are a millisecond apart and lose nothing, and BBR's probing would only delay commits.
  if (!peer_.is_server() || !tls_->self().is_server())
    choose_congestion_control(socket_.native_handle());

  if (on_accept_) {
    handlers_ = std::exchange(on_accept_, {})(shared_from_this());
  } else if (handlers_.on_open) {
    handlers_.on_open();
  }
  soon(&TlsConnection::write);
  soon(&TlsConnection::read);
}

void TlsConnection::read() {
  if (const Status valid = tls_->check_connection(peer_, proxies_); !valid)
    return fail(valid.error());
  // A few compressed bytes can hold thousands of messages, so a turn is limited by time as well.
  const Clock::time_point end = Clock::now() + kTimePerTurn;
  if (auto delivered = deliver(std::exchange(unread_, {}), end); !delivered) {
    return fail(delivered.error());
  }
  char record[kRecordBytes];
  for (int turn = 0; turn < kRecordsPerTurn; turn++) {
    stalled_ = !wants_input();
    if (stalled_) return;
    if (!unread_.empty() || reader_.is_held_back()) break;
    if (turn > 0 && session_.is_drained())
      return when_ready(Socket::wait_read, &TlsConnection::read);
    const uint64_t before = session_.bytes_received;
    const auto got = session_.read(record);
    if (!got) return fail(got.error());
    if (session_.bytes_received != before) last_heard_ = Clock::now();
    if (*got == 0) return when_ready(Socket::wait_read, &TlsConnection::read);
    if (auto delivered = deliver({record, *got}, end); !delivered) return fail(delivered.error());
  }
  soon(&TlsConnection::read);
}

Status TlsConnection::deliver(std::string_view input, Clock::time_point end) {
  while ((!input.empty() || reader_.is_held_back()) && wants_input()) {
    auto message = reader_.take(input, handlers_.may_hold);
    AHEAD_TRY(message);
    if (reader_.is_held_back()) paused_ = true;
    if (*message && handlers_.on_message) handlers_.on_message(std::move(**message));
    if (*message && !input.empty() && Clock::now() > end) break;
  }
  unread_ = input;
  return {};
}

void TlsConnection::resume_reading() {
  if (!paused_.exchange(false)) return;
  asio::post(io_, [self = shared_from_this()] {
    if (self->stage_ == Stage::open && std::exchange(self->stalled_, false)) self->read();
  });
}

void TlsConnection::send(Message message, Lane lane) {
  const std::lock_guard lock(mutex_);
  if (refusing_) return;
  // Its size may have been chosen by a peer, so this is no assertion. Nothing may overtake it.
  if (message.payload().size() > kMaxMessageBytes) {
    refusing_ = ending_ = true;
    return asio::post(io_, [self = shared_from_this()] {
      self->fail({EMSGSIZE, "a message is too large to send"});
    });
  }
  writer_.push(std::move(message), lane);
  was_backlogged_ |= writer_.queued_bytes() >= kSendBacklogBytes;
  if (!std::exchange(writing_, true)) soon(&TlsConnection::write);
}

size_t TlsConnection::queued_bytes() const {
  const std::lock_guard lock(mutex_);
  return writer_.queued_bytes();
}

void TlsConnection::write() {
  if (const Status valid = tls_->check_connection(peer_, proxies_); !valid)
    return fail(valid.error());
  std::string record;
  record.reserve(std::min(queued_bytes(), kRecordBytes));
  while (session_.unflushed() < kSendBytes && take_record(record)) session_.write(record);
  if (auto flushed = session_.flush(queued_bytes() > 0); !flushed) {
    // What has arrived may say why the peer has gone.
    do read();
    while (stage_ == Stage::open && !unread_.empty() && wants_input());
    return fail(flushed.error());
  }

  std::unique_lock lock(mutex_);
  const bool drained = was_backlogged_ && writer_.queued_bytes() <= kSendBacklogBytes / 2;
  if (drained) was_backlogged_ = false;
  const bool more = writing_ = session_.unflushed() > 0 || writer_.queued_bytes() > 0;
  const bool finished = refusing_ && !more;
  lock.unlock();

  if (finished) {
    close_gently(std::move(socket_));
    return fail({ECANCELED, "closed"});
  }
  if (session_.unflushed() > 0) {
    when_ready(Socket::wait_write, &TlsConnection::write);
  } else if (more) {
    soon(&TlsConnection::write);
  }
  if (drained && handlers_.on_drained) handlers_.on_drained();
}

bool TlsConnection::take_record(std::string& record) {
  record.clear();
  const std::lock_guard lock(mutex_);
  writer_.fill(record);
  return !record.empty();
}

void TlsConnection::close() {
  ending_ = true;
  asio::post(io_, [self = shared_from_this()] { self->fail({ECANCELED, "closed"}); });
}

void TlsConnection::finish() {
  ending_ = true;
  asio::post(io_, [self = shared_from_this()] {
    if (self->stage_ == Stage::open) self->close_at(Clock::now() + kPatience);
  });
  const std::lock_guard lock(mutex_);
  refusing_ = true;
  if (!std::exchange(writing_, true)) soon(&TlsConnection::write);
}

void TlsConnection::soon(Step step) {
  asio::post(io_, [self = shared_from_this(), step] {
    if (self->stage_ != Stage::closed) (*self.*step)();
  });
}

void TlsConnection::when_ready(Socket::wait_type readiness, Step step) {
  socket_.async_wait(readiness, [self = shared_from_this(), step](std::error_code error) {
    if (error) return self->fail(to_error(error));
    if (self->stage_ != Stage::closed) (*self.*step)();
  });
}

void TlsConnection::fail(Error why) {
  if (stage_.exchange(Stage::closed) == Stage::closed) return;
  std::error_code ignored;
  if (!offloaded_) socket_.close(ignored);  // else it closes when that step has ended
  deadline_.cancel();
  {
    const std::lock_guard lock(mutex_);
    refusing_ = true;
    writer_ = {};
  }
  if (on_accept_ && why.code == EACCES) {
    const std::string& name = session_.refused_name;
    const std::string host = peer_address_.substr(0, peer_address_.rfind(':'));
    audit_log().record(AuditEvent::handshake, name.empty() ? host : name,
                       concat("refused ", name.empty() ? "a stranger" : name, " at ", peer_address_,
                              ": ", why.message));
  }
  why.message = peer_address_ + ": " + why.message;
  if (const Handlers handlers = std::exchange(handlers_, {}); handlers.on_close) {
    handlers.on_close(std::move(why));
  }
}

}  // namespace ahead::inline wire

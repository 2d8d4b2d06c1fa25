#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <mutex>

#include "base/clock.h"
#include "wire/net/connection.h"
#include "wire/net/frames.h"
#include "wire/net/host_name.h"
#include "wire/net/tls_session.h"

namespace ahead::inline wire {

// Every pending wait holds a reference, and one for closing is always pending.
class TlsConnection final : public Connection, public std::enable_shared_from_this<TlsConnection> {
 public:
  using Socket = asio::ip::tcp::socket;
  using Acceptor = std::function<Handlers(std::shared_ptr<Connection>)>;
  using Offload = std::function<void(std::function<void()>)>;

  TlsConnection(asio::io_context& io, std::shared_ptr<Tls> tls, TlsSession::Side side);

  // Call one of these, on the connection's thread.
  void dial(const std::string& address, Handlers handlers);
  void accept(Socket socket, std::string route, Acceptor on_accept, Offload offload);

  bool is_opening() const { return stage_ == Stage::opening; }

  void send(Message message, Lane lane) override;
  size_t queued_bytes() const override;
  void pause_reading() override { paused_ = true; }
  void resume_reading() override;
  void close() override;
  void finish() override;
  const Principal& peer() const override { return peer_; }
  const std::string& peer_address() const override { return peer_address_; }
  const std::string& route() const override { return route_; }
  uint64_t bytes_sent() const override { return session_.bytes_sent; }
  uint64_t bytes_received() const override { return session_.bytes_received; }
  Clock::time_point last_heard() const override { return last_heard_; }
  asio::io_context& io() const override { return io_; }

 private:
  enum class Stage : uint8_t { opening, open, closed };
  using Step = void (TlsConnection::*)();

  void close_at(Clock::time_point deadline);
  void await_addresses(const std::shared_ptr<const HostName>& host, uint16_t port);
  void connect(const std::vector<asio::ip::tcp::endpoint>& endpoints);
  void start_handshake();
  void handshake();
  void after_handshake_step(Result<std::optional<Principal>> peer);
  void opened(Principal peer);

  void read();
  Status deliver(std::string_view input, Clock::time_point end);
  bool wants_input() const { return !paused_ && !ending_; }
  void write();
  bool take_record(std::string& record);

  void soon(Step step);
  void when_ready(Socket::wait_type readiness, Step step);
  void fail(Error why);

  asio::io_context& io_;
  std::shared_ptr<Tls> tls_;
  const uint64_t proxies_ = tls_->proxies();
  Socket socket_;
  asio::steady_timer deadline_;
  TlsSession session_;
  Acceptor on_accept_;
  Offload offload_;
  bool offloaded_ = false;  // another thread has the session, and reads the socket
  Handlers handlers_;
  Principal peer_;
  std::string peer_address_;
  std::string route_;
  std::atomic<Stage> stage_ = Stage::opening;

  FrameReader reader_;
  std::string unread_;    // decrypted, and left over by a pause or the end of a turn
  bool stalled_ = false;  // read() stopped for a pause, and nothing will call it again
  std::atomic<bool> paused_ = false;
  std::atomic<bool> ending_ = false;
  std::atomic<Clock::time_point> last_heard_;

  mutable std::mutex mutex_;  // for the rest
  FrameWriter writer_;
  bool writing_ = true;  // write() is going to be called
  bool was_backlogged_ = false;
  bool refusing_ = false;  // nothing more is queued
};

}  // namespace ahead::inline wire

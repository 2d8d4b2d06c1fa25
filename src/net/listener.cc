#include <asio/post.hpp>

#include "base/log.h"
#include "net/address.h"
#include "net/tls_connection.h"

namespace ahead {
namespace {

using asio::ip::tcp;

// Outlives the Listener for as long as a wait is pending.
struct Accepting : std::enable_shared_from_this<Accepting> {
  Accepting(asio::io_context& io, std::shared_ptr<Tls> tls, Listener::Options options)
      : io(io), tls(std::move(tls)), options(std::move(options)) {}

  void bind(const Address& address) {
    const auto found = tcp::resolver(io).resolve(address.host, std::to_string(address.port));
    const tcp::endpoint endpoint = *found.begin();
    acceptor.open(endpoint.protocol());
    ::fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    acceptor.bind(endpoint);
    acceptor.listen();
    port = acceptor.local_endpoint().port();
  }

  void accept_next() {
    if (stopped) return;
    asio::io_context& home = options.place ? options.place() : io;
    acceptor.async_accept(
        home, [self = shared_from_this(), &home](std::error_code error, tcp::socket socket) {
          if (self->stopped) return;
          if (error) return self->rest(error);
          asio::post(home, [self, &home, socket = std::move(socket)]() mutable {
            std::make_shared<TlsConnection>(home, self->tls, TlsSession::Side::accepting)
                ->accept(std::move(socket), [self](auto opened) { return self->admit(opened); });
          });
          self->accept_next();
        });
  }

  Connection::Handlers admit(const std::shared_ptr<Connection>& connection) const {
    if (!stopped) return options.on_accept(connection);
    connection->close();
    return {};
  }

  // Out of descriptors, most likely. Trying again at once would spin.
  void rest(const std::error_code& error) {
    log_warning("cannot accept a connection: ", error.message());
    pause.expires_after(std::chrono::milliseconds(200));
    pause.async_wait([self = shared_from_this()](std::error_code) { self->accept_next(); });
  }

  asio::io_context& io;
  std::shared_ptr<Tls> tls;
  Listener::Options options;
  tcp::acceptor acceptor{io};
  asio::steady_timer pause{io};
  uint16_t port = 0;
  std::atomic<bool> stopped = false;
};

class TlsListener final : public Listener {
 public:
  explicit TlsListener(std::shared_ptr<Accepting> state) : state_(std::move(state)) {
    asio::post(state_->io, [state = state_] { state->accept_next(); });
  }
  ~TlsListener() override {
    state_->stopped = true;
    // Safe from any thread: it frees the port at once, and fails the pending accept.
    ::shutdown(state_->acceptor.native_handle(), SHUT_RDWR);
  }

  uint16_t port() const override { return state_->port; }

 private:
  std::shared_ptr<Accepting> state_;
};

}  // namespace

Result<std::unique_ptr<Listener>> Listener::open(asio::io_context& io, std::shared_ptr<Tls> tls,
                                                 Options options) {
  const auto address = Address::parse(options.address);
  AHEAD_TRY(address);
  auto state = std::make_shared<Accepting>(io, std::move(tls), std::move(options));
  try {
    state->bind(*address);
  } catch (const std::system_error& error) {
    return Error{error.code().value(),
                 concat("cannot listen on ", address->text(), ": ", error.code().message())};
  }
  return std::unique_ptr<Listener>(std::make_unique<TlsListener>(std::move(state)));
}

}  // namespace ahead

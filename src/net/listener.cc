#include <asio/post.hpp>

#include "base/log.h"
#include "net/acceptor.h"
#include "net/tls_connection.h"

namespace ahead {
namespace {

using asio::ip::tcp;

// Outlives the Listener for as long as a wait is pending.
struct Accepting : std::enable_shared_from_this<Accepting> {
  Accepting(asio::io_context& io, std::shared_ptr<Tls> tls, Listener::Options options,
            tcp::acceptor acceptor)
      : io(io), tls(std::move(tls)), options(std::move(options)), acceptor(std::move(acceptor)) {}

  void accept_next() {
    if (stopped) return;
    asio::io_context& home = options.place ? options.place() : io;
    acceptor.async_accept(
        home, [self = shared_from_this(), &home](std::error_code error, tcp::socket socket) {
          if (self->stopped) return;
          if (error) return self->rest(error);
          asio::post(home, [self, &home, socket = std::move(socket)]() mutable {
            std::make_shared<TlsConnection>(home, self->tls, TlsSession::Side::accepting)
                ->accept(
                    std::move(socket), [self](auto opened) { return self->admit(opened); },
                    self->options.offload);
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
  tcp::acceptor acceptor;
  asio::steady_timer pause{io};
  const uint16_t port = acceptor.local_endpoint().port();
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
  auto acceptor = listen_on(io.get_executor(), options.address);
  AHEAD_TRY(acceptor);
  auto state =
      std::make_shared<Accepting>(io, std::move(tls), std::move(options), std::move(*acceptor));
  return std::unique_ptr<Listener>(std::make_unique<TlsListener>(std::move(state)));
}

}  // namespace ahead

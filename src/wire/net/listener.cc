#include <algorithm>
#include <asio/post.hpp>
#include <map>

#include "base/log.h"
#include "wire/net/acceptor.h"
#include "wire/net/tls_connection.h"

namespace ahead::inline wire {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr size_t kMostStepsWaiting = 64;

// The connections that have yet to prove who they are. Anybody who can reach the port can open
// these, so they must not be able to use up the room that servers and users need. It is used on
// the listener's thread only.
class Handshakes {
 public:
  void add(const std::shared_ptr<TlsConnection>& connection, const asio::ip::address& source) {
    if (all_.size() >= 2 * size_after_pruning_ + kFewHandshakes) prune();
    all_.push_back({connection, source, Clock::now()});
  }

  bool are_too_many() {
    if (all_.size() >= kMaxHandshakes) prune();
    return all_.size() >= kMaxHandshakes;
  }

  // Closes the older half of those from the address that has the most, so that a stranger who keeps
  // connecting only displaces his own. Returns that address, unless it has closed none.
  std::optional<asio::ip::address> evict() {
    prune();
    std::map<asio::ip::address, size_t> counts;
    for (const Handshake& handshake : all_) counts[handshake.source]++;
    const auto most = std::ranges::max_element(counts, {}, [](auto& item) { return item.second; });
    if (most == counts.end()) return std::nullopt;
    const auto [source, count] = *most;
    const auto old = Clock::now() - std::chrono::seconds(kYoungHandshakeSeconds);
    size_t left = (count + 1) / 2;
    const size_t closed = std::erase_if(all_, [&, source = source, count = count](Handshake& one) {
      if (left == 0 || one.source != source) return false;
      if (count <= kFewHandshakes && one.began > old) return false;
      if (const auto connection = one.connection.lock()) connection->close();
      left--;
      return true;
    });
    return closed > 0 ? std::optional(source) : std::nullopt;
  }

 private:
  struct Handshake {
    std::weak_ptr<TlsConnection> connection;
    asio::ip::address source;
    Clock::time_point began;
  };

  void prune() {
    std::erase_if(all_, [](const Handshake& handshake) {
      const auto connection = handshake.connection.lock();
      return !connection || !connection->is_opening();
    });
    size_after_pruning_ = all_.size();
  }

  std::vector<Handshake> all_;  // oldest first; some may have ended since the last prune()
  size_t size_after_pruning_ = 0;
};

// Outlives the Listener for as long as a wait is pending.
struct Accepting : std::enable_shared_from_this<Accepting> {
  Accepting(asio::io_context& io, std::shared_ptr<Tls> tls, Listener::Options options,
            tcp::acceptor acceptor)
      : io(io), tls(std::move(tls)), options(std::move(options)), acceptor(std::move(acceptor)) {}

  void accept_next() {
    if (stopped) return;
    if (*open >= options.most_connections || handshakes.are_too_many()) return make_room();
    // Handshakes that have begun come first, or in a crowd all would end late.
    if (steps_waiting > kMostStepsWaiting) return pause_for(2ms);
    asio::io_context& home = options.place ? options.place() : io;
    acceptor.async_accept(
        home, [self = shared_from_this(), &home](std::error_code error, tcp::socket socket) {
          if (self->stopped) return;
          if (error) return self->rest(error.message());
          const auto connection = self->make_connection(home);
          self->handshakes.add(connection, socket.remote_endpoint(error).address());
          asio::post(home, [self, connection, socket = std::move(socket)]() mutable {
            connection->accept(
                std::move(socket), [self](auto opened) { return self->admit(opened); },
                self->offload());
          });
          self->accept_next();
        });
  }

  void make_room() {
    const auto source = handshakes.evict();
    if (!source) return rest(concat("there are ", open->load(), " already"));
    if (const auto now = Clock::now(); now > quiet_until) {
      log_warning("closing connections from ", *source, " that have not proved who they are");
      quiet_until = now + 10s;
    }
    pause_for(5ms);  // they are closed on their own threads
  }

  std::shared_ptr<TlsConnection> make_connection(asio::io_context& home) {
    ++*open;
    return {new TlsConnection(home, tls, TlsSession::Side::accepting),
            [open = open](TlsConnection* connection) {
              delete connection;
              --*open;
            }};
  }

  TlsConnection::Offload offload() {
    if (!options.offload) return {};
    return [self = shared_from_this()](std::function<void()> step) {
      self->steps_waiting++;
      self->options.offload([self, step = std::move(step)] {
        self->steps_waiting--;
        step();
      });
    };
  }

  Connection::Handlers admit(const std::shared_ptr<Connection>& connection) const {
    if (!stopped) return options.on_accept(connection);
    connection->close();
    return {};
  }

  // Out of descriptors, most likely. Trying again at once would spin.
  void rest(const std::string& why) {
    log_warning("cannot accept a connection: ", why);
    pause_for(200ms);
  }

  void pause_for(Clock::duration time) {
    pause.expires_after(time);
    pause.async_wait([self = shared_from_this()](std::error_code) { self->accept_next(); });
  }

  asio::io_context& io;
  std::shared_ptr<Tls> tls;
  Listener::Options options;
  tcp::acceptor acceptor;
  asio::steady_timer pause{io};
  const uint16_t port = acceptor.local_endpoint().port();
  Handshakes handshakes;
  Clock::time_point quiet_until;  // so that a stranger cannot fill the log
  std::atomic<bool> stopped = false;
  std::atomic<size_t> steps_waiting = 0;
  const std::shared_ptr<std::atomic<size_t>> open = std::make_shared<std::atomic<size_t>>();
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

}  // namespace ahead::inline wire

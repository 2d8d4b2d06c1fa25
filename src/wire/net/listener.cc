#include <fcntl.h>

#include <algorithm>
#include <asio/post.hpp>
#include <map>
#include <thread>

#include "base/log.h"
#include "base/program.h"
#include "wire/net/acceptor.h"
#include "wire/net/address.h"
#include "wire/net/tls_connection.h"

namespace ahead::inline wire {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr size_t kMostStepsWaiting = 64;

// What a Listener asked for. Connections that are still in their handshakes keep it alive.
struct Route {
  Connection::Handlers admit(const std::shared_ptr<Connection>& connection) const {
    if (!stopped) return options.on_accept(connection);
    connection->close();
    return {};
  }

  asio::io_context& io;
  const std::shared_ptr<Tls> tls;
  const Listener::Options options;
  std::mutex stopping;
  std::atomic<bool> stopped = false;
};

// A socket that has been accepted. The port holds it until its route is known.
struct Newcomer {
  bool is_opening() const {
    return socket.is_open() || with_connection(&TlsConnection::is_opening);
  }
  // The port outlives the contexts of a listener that has stopped, so it may not touch their
  // connections, nor be the one to destroy them.
  bool with_connection(const auto& call) const {
    if (!route) return false;
    const std::lock_guard lock(route->stopping);
    const auto handed_over = route->stopped ? nullptr : connection.lock();
    return handed_over && std::invoke(call, *handed_over);
  }
  void close() {
    std::error_code ignored;
    socket.close(ignored);
    deadline.cancel();
    counted.reset();
    with_connection([](TlsConnection& handed_over) { return handed_over.close(), true; });
  }

  tcp::socket socket;
  asio::steady_timer deadline;
  std::shared_ptr<void> counted;  // among the port's open connections, for as long as this lives
  std::string head;               // what it has sent ahead of TLS
  std::shared_ptr<Route> route;
  std::weak_ptr<TlsConnection> connection;
};

// The connections that have yet to prove who they are. Anybody who can reach the port can open
// these, so they must not be able to use up the room that servers and users need. It is used on
// the port's thread only.
class Handshakes {
 public:
  void add(const std::shared_ptr<Newcomer>& newcomer, const asio::ip::address& source) {
    if (all_.size() >= 2 * size_after_pruning_ + kFewHandshakes) prune();
    all_.push_back({newcomer, source, Clock::now()});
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
      one.newcomer->close();
      left--;
      return true;
    });
    return closed > 0 ? std::optional(source) : std::nullopt;
  }

 private:
  struct Handshake {
    std::shared_ptr<Newcomer> newcomer;
    asio::ip::address source;
    Clock::time_point began;
  };

  void prune() {
    std::erase_if(all_,
                  [](const Handshake& handshake) { return !handshake.newcomer->is_opening(); });
    size_after_pruning_ = all_.size();
  }

  std::vector<Handshake> all_;  // oldest first; some may have ended since the last prune()
  size_t size_after_pruning_ = 0;
};

// Accepts a port's connections on a thread of its own, and hands each to the listener of its route.
class Port {
 public:
  // The one that this process has open at that address, or else a new one.
  static Result<std::shared_ptr<Port>> at(const std::string& address) {
    static std::mutex mutex;
    static std::map<std::string, std::weak_ptr<Port>> all;
    const std::lock_guard lock(mutex);
    if (auto port = all[address].lock(); port && !address.ends_with(":0")) return port;
    const auto port = std::make_shared<Port>();
    auto acceptor = listen_on(port->io_.get_executor(), address);
    AHEAD_TRY(acceptor);
    port->acceptor_ = std::move(*acceptor);
    port->number_ = port->acceptor_.local_endpoint().port();
    all[address] = port;
    return port;
  }

  ~Port() {
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

  uint16_t number() const { return number_; }

  // False if the route has a listener already.
  bool add(const std::string& name, std::shared_ptr<Route> route) {
    const std::lock_guard lock(mutex_);
    most_connections_ = std::min<size_t>(most_connections_, route->options.most_connections);
    if (!routes_.emplace(name, route).second) return false;
    reserved_ += route->options.reserved_descriptors;
    spare_ = std::max<size_t>(spare_, route->options.spare_descriptors);
    if (thread_.joinable()) return true;
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "port");
      accept_next();
      io_.run();
    });
    return true;
  }

  // Once it returns, nothing more is posted to the route's contexts.
  void remove(const std::string& name) {
    const std::lock_guard lock(mutex_);
    const std::shared_ptr<Route> route = routes_.extract(name).mapped();
    const std::lock_guard stopping(route->stopping);
    route->stopped = true;
    reserved_ -= route->options.reserved_descriptors;
  }

 private:
  struct Counts {
    std::atomic<size_t> open = 0, steps_waiting = 0;
  };

  bool is_full() {
    const size_t all = most_descriptors(), unreserved = all - std::min<size_t>(reserved_, all / 2);
    return counts_->open >= std::min<size_t>(most_connections_, unreserved) ||
           !has_descriptor_for(acceptor_, spare_);
  }

  void accept_next() {
    if (is_full() || handshakes_.are_too_many()) return make_room();
    // Handshakes that have begun come first, or in a crowd all would end late.
    if (counts_->steps_waiting > kMostStepsWaiting) return pause_for(2ms);
    acceptor_.async_accept([this](std::error_code error, tcp::socket socket) {
      if (error) return rest(error.message());
      ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
      const asio::ip::address source = socket.remote_endpoint(error).address();
      counts_->open++;
      const auto newcomer = std::make_shared<Newcomer>(
          std::move(socket), asio::steady_timer(io_, std::chrono::seconds(kHandshakeSeconds)),
          std::shared_ptr<void>(nullptr, [counts = counts_](void*) { counts->open--; }));
      newcomer->deadline.async_wait([newcomer](std::error_code cancelled) {
        if (!cancelled) newcomer->close();
      });
      handshakes_.add(newcomer, source);
      read_route(newcomer);
      accept_next();
    });
  }

  void read_route(const std::shared_ptr<Newcomer>& newcomer) {
    if (!newcomer->socket.is_open()) return;
    const int fd = newcomer->socket.native_handle();
    std::string& head = newcomer->head;
    for (char byte = 0; head.size() < 2 || head.size() < 2 + size_t{uint8_t(head[1])};) {
      // The first byte is left where it is unless it is ours.
      const bool is_first = head.empty() && byte != kRouteMark;
      const ssize_t got = ::recv(fd, &byte, 1, MSG_DONTWAIT | (is_first ? MSG_PEEK : 0));
      if (got < 0 && errno == EAGAIN) {
        return newcomer->socket.async_wait(tcp::socket::wait_read,
                                           [this, newcomer](auto) { read_route(newcomer); });
      }
      if (got <= 0) return newcomer->close();
      if (is_first && byte != kRouteMark) return hand_over(*newcomer, "");
      if (!is_first) head += byte;
    }
    hand_over(*newcomer, head.substr(2));
  }

  void hand_over(Newcomer& newcomer, std::string name) {
    const std::lock_guard lock(mutex_);
    const auto found = routes_.find(routes_.contains(name) ? name : kAnyRoute);
    std::error_code error;
    const tcp::endpoint local = newcomer.socket.local_endpoint(error);
    if (found == routes_.end() || error) return newcomer.close();
    const std::shared_ptr<Route> route = found->second;
    asio::io_context& home = route->options.place ? route->options.place() : route->io;
    const std::shared_ptr<TlsConnection> connection(
        new TlsConnection(home, route->tls, TlsSession::Side::accepting),
        [counted = std::move(newcomer.counted)](TlsConnection* ended) mutable {
          delete ended;
          counted.reset();
        });
    tcp::socket socket(home);
    socket.assign(local.protocol(), newcomer.socket.release(error), error);
    newcomer.close();
    newcomer.route = route;
    newcomer.connection = connection;
    asio::post(home, [=, offload = offload(route), socket = std::move(socket)]() mutable {
      connection->accept(
          std::move(socket), name, [route](auto opened) { return route->admit(opened); }, offload);
    });
  }

  TlsConnection::Offload offload(const std::shared_ptr<Route>& route) const {
    if (!route->options.offload) return {};
    return [route, counts = counts_](std::function<void()> step) {
      counts->steps_waiting++;
      // A step is dropped without being run if its listener stops.
      std::shared_ptr<void> waiting(nullptr, [counts](void*) { counts->steps_waiting--; });
      route->options.offload([waiting = std::move(waiting), step = std::move(step)]() mutable {
        waiting.reset();
        step();
      });
    };
  }

  void make_room() {
    const auto source = handshakes_.evict();
    if (!source)
      return rest(concat("there are ", counts_->open.load(), " already, and no room for more"));
    if (const auto now = Clock::now(); now > quiet_until_) {
      log_warning("closing connections from ", *source, " that have not proved who they are");
      quiet_until_ = now + 10s;
    }
    pause_for(5ms);  // they are closed on their own threads
  }

  // Out of descriptors, most likely. Trying again at once would spin.
  void rest(const std::string& why) {
    log_warning("cannot accept a connection: ", why);
    pause_for(200ms);
  }

  void pause_for(Clock::duration time) {
    pause_.expires_after(time);
    pause_.async_wait([this](std::error_code) { accept_next(); });
  }

  asio::io_context io_{1};
  tcp::acceptor acceptor_{io_};
  asio::steady_timer pause_{io_};
  uint16_t number_ = 0;
  Handshakes handshakes_;
  Clock::time_point quiet_until_;  // so that a stranger cannot fill the log
  std::atomic<size_t> most_connections_ = SIZE_MAX, reserved_ = 0, spare_ = 0;
  const std::shared_ptr<Counts> counts_ = std::make_shared<Counts>();

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Route>> routes_;
  std::thread thread_;
};

class TlsListener final : public Listener {
 public:
  TlsListener(std::shared_ptr<Port> port, std::string route)
      : port_(std::move(port)), route_(std::move(route)) {}
  ~TlsListener() override { port_->remove(route_); }

  uint16_t port() const override { return port_->number(); }

 private:
  const std::shared_ptr<Port> port_;
  const std::string route_;
};

}  // namespace

Result<std::unique_ptr<Listener>> Listener::open(asio::io_context& io, std::shared_ptr<Tls> tls,
                                                 Options options) {
  const std::string address = options.address;
  const auto [place, route] = split_route(address);
  const auto port = Port::at(place);
  AHEAD_TRY(port);
  if (!(*port)->add(route, std::make_shared<Route>(io, std::move(tls), std::move(options)))) {
    return Error{EADDRINUSE, "cannot listen on " + address + ": Address already in use"};
  }
  return std::unique_ptr<Listener>(std::make_unique<TlsListener>(*port, route));
}

}  // namespace ahead::inline wire

#include "tools/lab/network.h"

#include <poll.h>

#include <algorithm>
#include <asio/post.hpp>

#include "tools/lab/dialers.h"

namespace ahead::tools::lab {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxRelayThreads = 8;

void accept_for_ever(tcp::acceptor& acceptor, std::function<void(Fd)> accepted) {
  acceptor.async_accept([&acceptor, accepted](std::error_code error, tcp::socket socket) {
    if (!error) accepted(Fd(socket.release()));
    accept_for_ever(acceptor, accepted);
  });
}

bool has_hung_up(const Fd& socket) {
  pollfd wanted{.fd = socket.get(), .events = POLLRDHUP};
  return ::poll(&wanted, 1, 0) > 0;
}

}  // namespace

Network::Network(Lab lab) : lab_(std::move(lab)) {
  if (lab_.peers_relayed) relay_peers();
}

Network::~Network() {
  auto stop = [](Worker& worker) {
    worker.io.stop();
    worker.thread.join();
  };
  stop(accepting_);
  std::ranges::for_each(relaying_, stop);
}

LinkState Network::change(const LinkChange& change) {
  if (!links_.contains(change.name)) {
    Entry& entry = add_link(change.name, change.office);
    for (int place = 0; place < lab_.servers * (1 + lab_.has_second_site); place++) {
      const Lab site = place < lab_.servers ? lab_ : lab_.second_site();
      const Address target{site.host(1 + place % lab_.servers), kClientPort};
      auto relay = [&entry, target](Fd socket) { entry.link->relay(std::move(socket), target); };
      entry.entrances.push_back(listen({lab_.host(200), 0}, relay).text());
    }
  }
  const auto& [link, entrances] = links_.at(change.name);
  if (change.round_trip) link->set_round_trip(std::chrono::nanoseconds(*change.round_trip));
  if (change.mbit) link->line().set_mbit(*change.mbit);
  if (change.cut_up) link->set_cut(kUp, *change.cut_up);
  if (change.cut_down) link->set_cut(kDown, *change.cut_down);
  return {.entrances = entrances,
          .round_trip = std::chrono::nanoseconds(link->round_trip()).count(),
          .mbit = link->line().mbit(),
          .bytes_up = link->carried(kUp),
          .bytes_down = link->carried(kDown)};
}

Network::Entry& Network::add_link(const std::string& name, const std::string& office) {
  if (relaying_.size() < kMaxRelayThreads) relaying_.emplace_back();
  std::shared_ptr<Line>& line = offices_[office.empty() ? "only " + name : "office " + office];
  if (!line) line = std::make_shared<Line>();
  auto link = std::make_unique<Link>(relaying_[links_.size() % relaying_.size()].io, line);
  return links_[name] = {.link = std::move(link)};
}

void Network::relay_peers() {
  const auto dialers = std::make_shared<Dialers>(lab_);
  for (int target = 1; target <= lab_.servers; target++) {
    std::vector<Link*> by_dialer;
    for (int dialer = 0; dialer <= lab_.servers; dialer++) {
      by_dialer.push_back(add_link(peer_link(dialer, target), "").link.get());
    }
    for (uint16_t port = kPeerPort; port < kPeerPort + kPeerPortCount; port++) {
      listen({lab_.peer_host(target), port}, [this, dialers, by_dialer, target, port](Fd socket) {
        if (has_hung_up(socket)) return;  // it gave up while it was in the queue
        Link& link = *by_dialer[dialers->of(socket)];
        link.relay(std::move(socket), {lab_.host(target), port});
      });
    }
  }
}

Address Network::listen(const Address& address, std::function<void(Fd)> accepted) {
  const tcp::endpoint endpoint(asio::ip::make_address(address.host), address.port);
  tcp::acceptor& acceptor = acceptors_.emplace_back(accepting_.io, endpoint);
  const uint16_t port = acceptor.local_endpoint().port();
  asio::post(accepting_.io, [&acceptor, accepted] { accept_for_ever(acceptor, accepted); });
  return {address.host, port};
}

}  // namespace ahead::tools::lab

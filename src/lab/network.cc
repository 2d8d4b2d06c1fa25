#include "lab/network.h"

#include <algorithm>
#include <asio/post.hpp>
#include <filesystem>
#include <fstream>

#include "base/log.h"

namespace ahead::lab {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxRelayThreads = 8;

void accept_for_ever(tcp::acceptor& acceptor, std::function<void(Fd)> accepted) {
  acceptor.async_accept([&acceptor, accepted](std::error_code error, tcp::socket socket) {
    if (!error) accepted(Fd(socket.release()));
    accept_for_ever(acceptor, accepted);
  });
}

// As /proc/net/tcp writes one end of `socket`; `call` is getsockname or getpeername.
std::string end_of(const Fd& socket, auto call) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  call(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  char text[16];
  std::snprintf(text, sizeof text, "%08X:%04X", address.sin_addr.s_addr, ntohs(address.sin_port));
  return text;
}

// As /proc/PID/fd shows the other end of a loopback connection.
std::string name_of_other_end(const Fd& socket) {
  const std::string ends = end_of(socket, ::getpeername) + " " + end_of(socket, ::getsockname);
  std::ifstream table("/proc/net/tcp");
  for (std::string row; std::getline(table, row);) {
    if (row.find(ends) == std::string::npos) continue;
    std::istringstream columns(row);
    std::string inode;
    for (int column = 0; column < 10; column++) columns >> inode;
    return "socket:[" + inode + "]";
  }
  return "";
}

bool holds(pid_t pid, const std::string& socket_name) {
  namespace fs = std::filesystem;
  std::error_code gone, closed;
  for (fs::directory_iterator fd(concat("/proc/", pid, "/fd"), gone); fd != end(fd);
       fd.increment(gone)) {
    if (fs::read_symlink(*fd, closed) == socket_name) return true;
  }
  return false;
}

// Every dialer has the address 127.0.0.1, so only its socket tells which server it is. 0: unknown.
int dialer_of(const Lab& lab, const Fd& accepted) {
  const std::string name = name_of_other_end(accepted);
  for (int server = 1; server <= lab.servers && !name.empty(); server++) {
    for (const pid_t pid : lab.server(server).processes()) {
      if (holds(pid, name)) return server;
    }
  }
  return 0;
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
    for (int server = 1; server <= lab_.servers; server++) {
      const Address target{lab_.host(server), kClientPort};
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
  for (int target = 1; target <= lab_.servers; target++) {
    std::vector<Link*> by_dialer;
    for (int dialer = 0; dialer <= lab_.servers; dialer++) {
      by_dialer.push_back(add_link(peer_link(dialer, target), "").link.get());
    }
    for (uint16_t port = kPeerPort; port < kPeerPort + kPeerPortCount; port++) {
      listen({lab_.peer_host(target), port}, [this, by_dialer, target, port](Fd socket) {
        Link& link = *by_dialer[dialer_of(lab_, socket)];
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

}  // namespace ahead::lab

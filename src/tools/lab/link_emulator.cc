#include "tools/lab/link_emulator.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <random>

#include "base/log.h"
#include "base/program.h"
#include "tools/lab/clients.h"
#include "tools/lab/network.h"
#include "tools/lab/servers.h"

namespace ahead::tools::lab {
namespace {

constexpr size_t kMaxChangeBytes = 8 * kKiB;

Fd control_socket() { return Fd(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0)); }

// `call` is bind or connect. The name is abstract, so it is free again when the link emulator ends.
bool at_name_of(const std::string& network, const Fd& socket, auto call) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = ("ahead-lab/" + network).copy(address.sun_path + 1, 64);
  return call(socket.get(), reinterpret_cast<sockaddr*>(&address),
              offsetof(sockaddr_un, sun_path) + 1 + length) == 0;
}

bool transmit(const Fd& socket, const auto& message) {
  const std::string bytes = encode(message);
  return ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) > 0;
}

template <class T>
std::optional<T> receive(const Fd& socket) {
  char bytes[kMaxChangeBytes];
  const ssize_t size = ::recv(socket.get(), bytes, sizeof bytes, 0);
  return size > 0 ? decode<T>({bytes, static_cast<size_t>(size)}) : std::nullopt;
}

void answer(const Fd& caller, Network& network) {
  ucred who{};
  socklen_t size = sizeof who;
  if (::getsockopt(caller.get(), SOL_SOCKET, SO_PEERCRED, &who, &size) != 0) return;
  if (who.uid != ::getuid() && who.uid != 0) return;
  if (const auto change = receive<LinkChange>(caller)) transmit(caller, network.change(*change));
}

int emulate_links(const Lab& lab, int control, pid_t owner) {
  allow_many_descriptors();

  Network network(lab);
  const Fd owner_end(static_cast<int>(::syscall(SYS_pidfd_open, owner, 0)));
  pollfd events[] = {{.fd = control, .events = POLLIN}, {.fd = owner_end.get(), .events = POLLIN}};
  while (!events[1].revents) {
    if (::poll(events, 2, -1) <= 0 || !events[0].revents) continue;
    answer(Fd(::accept4(control, nullptr, nullptr, SOCK_CLOEXEC)), network);
  }
  log_info("the lab's owner has ended");
  kill_servers(lab);
  return kill_clients(lab) ? 0 : 1;
}

}  // namespace

std::string peer_link(int dialer, int target) { return concat(dialer, ">", target); }

Result<NetworkClaim> claim_network() {
  std::random_device random;
  NetworkClaim claim{.socket = control_socket()};
  do {
    claim.network = concat("127.", 1 + random() % 254, ".", random() % 256);
    errno = 0;
  } while (!at_name_of(claim.network, claim.socket, ::bind) && errno == EADDRINUSE);
  if (::listen(claim.socket.get(), SOMAXCONN) != 0)
    return system_error("the link emulator's socket");
  return claim;
}

Status start_link_emulator(const Lab& lab, NetworkClaim claim, pid_t owner) {
  const int control = claim.socket.get();
  return lab.link_emulator().start([&] { return emulate_links(lab, control, owner); }, control);
}

Result<LinkState> change_link(const Lab& lab, const LinkChange& change) {
  const Fd socket = control_socket();
  if (lab.link_emulator().is_running() && at_name_of(lab.network, socket, ::connect) &&
      transmit(socket, change)) {
    if (auto state = receive<LinkState>(socket)) return *state;
  }
  return Error{ECONNREFUSED, "the lab " + lab.folder + " is down"};
}

}  // namespace ahead::tools::lab

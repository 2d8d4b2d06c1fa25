#include "run/supervisor/output/queued_connections.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <poll.h>

#include <map>

#include "base/fd.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

// A listener that has room answers at once, unless a firewall drops the packet.
constexpr int kMillisecondsToConnect = 5000;

// By their listener's Description::opened_at, and then oldest first.
std::multimap<Position, Fd>& far_ends_in_front() REQUIRES_JOB_LOCK {
  static std::multimap<Position, Fd> ends;
  return ends;
}

bool still_listens(Position listener) REQUIRES_JOB_LOCK {
  for (const Pipe& pipe : job().channels) {
    const Description* end = pipe.kind == Pipe::Kind::listener ? pipe.reader() : nullptr;
    if (end && end->opened_at == listener)
      return !end->tcp.is_shut_down &&
             (end->holders > 0 || end->released.at() > job().journal.released);
  }
  return false;
}

// Has the next connect take this port, or any if it is 0.
bool choose_port(int socket, uint16_t port) {
  const uint32_t range = uint32_t{port} << 16 | port;
  return ::setsockopt(socket, SOL_IP, Socket::kLocalPortRange, &range, sizeof range) == 0;
}

void reset_at_close(const Fd& socket) {
  const linger abort{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &abort, sizeof abort);
}

void drop_far_end(Pipe& connection) REQUIRES_JOB_LOCK {
  Pipe& there = *connection.partner;
  const Fd far(std::exchange(there.path_fd, -1));
  job().supervisor_files.remove(std::exchange(there.supervisor_files, 0));
  reset_at_close(far);
  connection.writer()->is_queued = false;
}

}  // namespace

void requeue_in_kernel(const Fd& listener, Pipe& connection) {
  const int near = connection.path_fd;
  sockaddr_storage own{}, peer{};
  socklen_t length = sizeof own;
  ::getsockname(near, reinterpret_cast<sockaddr*>(&own), &length);
  ::getpeername(near, reinterpret_cast<sockaddr*>(&peer), &length);
  const sockaddr nowhere{.sa_family = AF_UNSPEC, .sa_data = {}};
  std::ignore = ::connect(near, &nowhere, sizeof nowhere);
  drop_far_end(connection);
  std::ignore = socket_option(near, SO_ERROR);
  // EINVAL says that the program has bound it. A port that other connections have too cannot be.
  const bool keeps_port = ::bind(near, reinterpret_cast<const sockaddr*>(&own), length) == 0 ||
                          errno == EINVAL || choose_port(near, ntohs(connection.socket->near.port));
  keeps_port ? admit_only(listener, connection) : admit_all(listener);

  const int flags = ::fcntl(near, F_GETFL);
  ::fcntl(near, F_SETFL, flags | O_NONBLOCK);
  const auto connect = [&] { return ::connect(near, reinterpret_cast<sockaddr*>(&peer), length); };
  pollfd made{.fd = near, .events = POLLOUT, .revents = 0};
  int error = connect() < 0 ? errno : 0;
  choose_port(near, 0);
  if (error == EADDRNOTAVAIL) admit_all(listener), error = connect() < 0 ? errno : 0;
  if ((errno = error) != 0 &&
      (error != EINPROGRESS || ::poll(&made, 1, kMillisecondsToConnect) < 0 || connect() < 0))
    abandon_job(system_error("cannot give the kernel a connection within the job").message);
  ::fcntl(near, F_SETFL, flags);
}

void reset_queued(Pipe& connection) {
  drop_far_end(connection);
  pollfd reset{.fd = connection.path_fd, .events = 0, .revents = 0};
  ::poll(&reset, 1, kMillisecondsToConnect);
}

void admit_only(const Fd& listener, const Pipe& connection) {
  sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 0),  // the source port
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohs(connection.socket->near.port), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)};
  const sock_fprog filter{.len = std::size(steps), .filter = steps};
  ::setsockopt(listener.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
}

void admit_all(const Fd& listener) {
  const int unused = 0;
  ::setsockopt(listener.get(), SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused);
}

void keep_in_front(Description& listener, Pipe& connection) {
  Pipe& there = *connection.partner;
  Fd far(::fcntl(there.path_fd, F_DUPFD_CLOEXEC, 0));
  if (!far) abandon_job(system_error("cannot keep a connection within the job").message);
  far_ends_in_front().emplace(listener.opened_at, std::move(far));
  listener.tcp.connections_in_front++;
  there.socket->has_ended_first = false;  // only an undone accept can have ended it
  connection.writer()->is_queued = false;
}

Fd take_from_front(const Description& listener) {
  const auto [first, end] = far_ends_in_front().equal_range(listener.opened_at);
  return first == end ? Fd() : std::move(far_ends_in_front().extract(first).mapped());
}

bool reset_abandoned_fronts() {
  auto& ends = far_ends_in_front();
  for (auto kept = ends.begin(); kept != ends.end();) {
    const bool stays = still_listens(kept->first);
    if (!stays) reset_at_close(kept->second);
    kept = stays ? std::next(kept) : ends.erase(kept);
  }
  return !ends.empty();
}

}  // namespace ahead::run

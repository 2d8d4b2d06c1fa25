#include "run/supervisor/output/queued_connections.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>

#include "base/fd.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

// A listener that has room answers at once, unless a firewall drops the packet.
constexpr int kMillisecondsToConnect = 5000;

void drop_far_end(Pipe& connection) REQUIRES_JOB_LOCK {
  Pipe& there = *connection.partner;
  const Fd far(std::exchange(there.path_fd, -1));
  job().supervisor_files.remove(std::exchange(there.supervisor_files, 0));
  const linger abort{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(far.get(), SOL_SOCKET, SO_LINGER, &abort, sizeof abort);
  connection.writer()->is_queued = false;
}

}  // namespace

void requeue_in_kernel(Pipe& connection) {
  const int near = connection.path_fd;
  sockaddr_storage own{}, peer{};
  socklen_t length = sizeof own;
  ::getsockname(near, reinterpret_cast<sockaddr*>(&own), &length);
  ::getpeername(near, reinterpret_cast<sockaddr*>(&peer), &length);
  const sockaddr nowhere{.sa_family = AF_UNSPEC, .sa_data = {}};
  std::ignore = ::connect(near, &nowhere, sizeof nowhere);
  drop_far_end(connection);
  std::ignore = socket_option(near, SO_ERROR);
  // This fails if the program has bound it, and then it has kept its port.
  std::ignore = ::bind(near, reinterpret_cast<const sockaddr*>(&own), length);

  const int flags = ::fcntl(near, F_GETFL);
  ::fcntl(near, F_SETFL, flags | O_NONBLOCK);
  const auto connect = [&] { return ::connect(near, reinterpret_cast<sockaddr*>(&peer), length); };
  pollfd made{.fd = near, .events = POLLOUT, .revents = 0};
  if (connect() < 0 &&
      (errno != EINPROGRESS || ::poll(&made, 1, kMillisecondsToConnect) < 0 || connect() < 0))
    abandon_job(system_error("cannot give the kernel a connection within the job").message);
  ::fcntl(near, F_SETFL, flags);
}

void reset_queued(Pipe& connection) {
  drop_far_end(connection);
  pollfd reset{.fd = connection.path_fd, .events = 0, .revents = 0};
  ::poll(&reset, 1, kMillisecondsToConnect);
}

}  // namespace ahead::run

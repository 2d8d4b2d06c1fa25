#include "run/runtime/syscalls/own_connections.h"

#include <netinet/in.h>
#include <poll.h>

#include "run/runtime/kernel/pointers.h"

namespace ahead::run {
namespace {

using Freedom = TcpSocket::Freedom;

// The kernel wakes an accept before the connect has returned, for which it then waits so long.
constexpr Time kTimeToConnect = 50 * kMillisecond;

// Null unless it is a TCP socket of the kernel's that could be imitated.
Description* imitable(int fd) {
  Description* socket = descriptor(fd).shared;
  return socket && !socket->pipe && socket->tcp.freedom == Freedom::imitation ? socket : nullptr;
}

Endpoint endpoint_of(const sockaddr_in6& address) {
  Endpoint endpoint{.port = address.sin6_port};
  if (address.sin6_family == AF_INET6) {
    memcpy(endpoint.host.data(), &address.sin6_addr, sizeof endpoint.host);
    return endpoint;
  }
  sockaddr_in old;
  memcpy(&old, &address, sizeof old);
  endpoint.host = {0, 0, __builtin_bswap32(0xffff), old.sin_addr.s_addr};
  return old.sin_family == AF_INET ? endpoint : Endpoint{};
}

// `call` is getsockname or getpeername. The port is 0 if that fails.
Endpoint ask_endpoint(long call, int fd) {
  sockaddr_in6 address{};
  socklen_t length = sizeof address;
  sys(call, fd, &address, &length);
  return endpoint_of(address);
}

Description* find_listener(uint16_t port) REQUIRES_JOB_LOCK {
  Description* found = nullptr;
  job().processes.for_each([&](const Process& holder) {
    for (const Hold& hold : holder.holds) {
      const TcpSocket& socket = hold.description->tcp;
      if (port && socket.listens_at == port && socket.freedom == Freedom::imitation)
        found = hold.description;
    }
  });
  return found;
}

// Whether the descriptor can become one of the job's own. No other may stand for the socket, not
// even in a checkpoint, and the kernel must have no news of it.
bool can_adopt(int fd) REQUIRES_JOB_LOCK {
  const Description* end = imitable(fd);
  const std::span all(program().descriptors, program().descriptor_end);
  pollfd news{.fd = fd, .events = POLLIN | POLLPRI | POLLRDHUP};
  return end && is_committed() && end->holders == 1 && end->released.at() == 0 &&
         std::ranges::count(all, end, &Descriptor::shared) == 1 &&
         (sys(SYS_fcntl, fd, F_GETFL) & ~O_NONBLOCK) == O_RDWR && sys(SYS_poll, &news, 1, 0) == 0 &&
         job().supervisor_files.has_room(SupervisorFiles::Claim::optional);
}

// Whoever turns it real may have only one end, and the bytes for that go in at the other. So the
// supervisor gets a copy of each. `pipe` is the one that this end is to read.
bool adopt(int fd, Pipe& pipe) REQUIRES_JOB_LOCK {
  if (send_to_supervisor({.slot = &pipe.path_fd}, fd) < 0) return false;
  job().supervisor_files.add(pipe.supervisor_files = 1);
  job().wakeups.supervisor = true;
  descriptor(fd).shared->state.flags = static_cast<int>(sys(SYS_fcntl, fd, F_GETFL));
  descriptor(fd).kind = Descriptor::Kind::pipe;
  return true;
}

void adopt_connected(int fd, const Socket& socket) REQUIRES_JOB_LOCK {
  Description& end = *descriptor(fd).shared;
  Pipe& pipe = Pipe::connect(end, socket);
  if (adopt(fd, pipe)) return pipe.publish();
  end.pipe = nullptr;
  pipe.partner->discard(), pipe.discard();
}

// While its listener is the job's alone, nothing but an accept there can end a queued connection.
// So no later one can have the same two endpoints.
Pipe* find_queued(const Socket& accepted) REQUIRES_JOB_LOCK {
  for (Pipe& pipe : job().channels) {
    if (pipe.awaits_accept() && pipe.socket->listener == accepted.listener &&
        pipe.socket->near == accepted.far && pipe.socket->far == accepted.near)
      return &pipe;
  }
  return nullptr;
}

Socket describe(int fd, Position listener) {
  return {.type = SOCK_STREAM,
          .listener = listener,
          .near = ask_endpoint(SYS_getsockname, fd),
          .far = ask_endpoint(SYS_getpeername, fd)};
}

// The accept must not return before the kernel has what its peer has sent or done so far.
long await_real_connection(const Socket& accepted) REQUIRES_JOB_LOCK {
  for (const Pipe& pipe : job().channels) {
    if (pipe.is_connection() && pipe.nature == Pipe::Nature::turning_real &&
        pipe.socket->near == accepted.far && pipe.socket->far == accepted.near)
      return need_progress("a connection that the kernel must know");
  }
  return 0;
}

// False if its connect may yet return. After the last try, that leaves it to the kernel.
bool settle_accepted(int fd, const Socket& socket, bool is_last_try) {
  const JobLock lock;
  if (Pipe* queued = find_queued(socket)) {
    const bool is_ours = queued->reader()->tcp.freedom == Freedom::imitation && can_adopt(fd) &&
                         adopt(fd, *queued->partner);
    is_ours ? queued->accept(*descriptor(fd).shared) : queued->leave_to_kernel();
    return true;
  }
  Description* listener = find_listener(socket.near.port);
  if (!listener || listener->tcp.connects_due == 0) return true;
  // The connect has found the queue full, or its process has been killed.
  if (is_last_try) listener->tcp.connects_due = 0, listener->tcp.write_offs++;
  return is_last_try;
}

}  // namespace

void note_listener(int fd) {
  const uint16_t port = ask_endpoint(SYS_getsockname, fd).port;
  if (const JobLock lock; imitable(fd)) imitable(fd)->tcp.listens_at = port;
}

long connect_socket(int fd, const sockaddr* address, socklen_t length) {
  AHEAD_PASS(wait_until_committed("a socket"));
  sockaddr_in6 wanted{};
  if (imitable(fd))
    memcpy(&wanted, address, readable_bytes(address, std::min<size_t>(length, sizeof wanted)));
  const uint16_t port = endpoint_of(wanted).port;
  Position expected = 0;
  uint32_t write_offs = 0;
  if (port != 0) {
    const JobLock lock;
    if (Description* listener = find_listener(port)) {
      expected = listener->opened_at, write_offs = listener->tcp.write_offs;
      listener->tcp.connects_due++;
    }
  }
  const long result = call_outside(syscall_args(SYS_connect, fd, address, length));
  if (expected == 0) return result;

  const Socket socket = describe(fd, expected);
  const JobLock lock;
  Description* listener = find_listener(port);
  if (!listener || listener->opened_at != expected || listener->tcp.write_offs != write_offs)
    return result;
  listener->tcp.connects_due--;
  // On loopback a connect that does not block has usually ended all the same.
  const bool is_made = (result == 0 || result == -EINPROGRESS) && socket.far.port == port;
  if (is_made && can_adopt(fd)) adopt_connected(fd, socket);
  return result;
}

void note_accepted(int listener, int fd) {
  constexpr timespec kMoment = to_span(kMillisecond / 2);
  Position expected;
  {
    const JobLock lock;
    Description *parent = descriptor(listener).shared, *accepted = descriptor(fd).shared;
    if (!parent || !accepted || thread().in_use.has_moved) {
      // It may have been any of them, whose bytes must then go through the kernel.
      for (Pipe& pipe : job().channels) {
        if (pipe.awaits_accept() && pipe.socket->far == ask_endpoint(SYS_getsockname, fd))
          pipe.leave_to_kernel();
      }
      return;
    }
    accepted->tcp.freedom = parent->tcp.freedom;  // it has the listener's options
    expected = parent->opened_at;
  }
  const Socket socket = describe(fd, expected);
  const Time end = read_clock() + kTimeToConnect;
  for (bool is_last = false; !settle_accepted(fd, socket, is_last);) {
    // As a call that the world can see, so that no other thread takes a checkpoint meanwhile.
    is_last = call_outside(syscall_args(SYS_nanosleep, &kMoment, 0)) < 0 || read_clock() > end;
  }
  if (own_pipe(fd)) return;
  retry_on_restart([&] {
    return with_job_lock([&]() REQUIRES_JOB_LOCK { return await_real_connection(socket); });
  });
}

long await_closed_connections() {
  Position last = 0;
  {
    const JobLock lock;
    for (const Pipe& pipe : job().channels) {
      if (pipe.is_connection() && !(pipe.has_readers() && pipe.has_writers()))
        last = job().journal.tail();
    }
  }
  return last ? wait_until_committed("a socket", last) : 0;
}

}  // namespace ahead::run

#include "run/runtime/syscalls/own_connections.h"

#include <netinet/in.h>
#include <poll.h>

#include "run/runtime/kernel/pointers.h"

namespace ahead::run {
namespace {

using Freedom = TcpSocket::Freedom;

// The accept may first have to wait a round trip for its own process's guesses.
constexpr Time kTimeToAccept = 50 * kMillisecond, kLongestOffer = 200 * kMillisecond;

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

// Makes the descriptor one of the job's own, or returns null. No other descriptor may stand for the
// socket, not even in a checkpoint, and the kernel must have no news of it.
Pipe* adopt(int fd, const Socket& socket) REQUIRES_JOB_LOCK {
  Description* end = imitable(fd);
  const std::span all(program().descriptors, program().descriptor_end);
  const long flags = sys(SYS_fcntl, fd, F_GETFL);
  pollfd news{.fd = fd, .events = POLLIN | POLLPRI | POLLRDHUP};
  if (!end || !is_committed() || end->holders != 1 || end->released.at() != 0 ||
      std::ranges::count(all, end, &Descriptor::shared) != 1 || (flags & ~O_NONBLOCK) != O_RDWR ||
      sys(SYS_poll, &news, 1, 0) != 0 ||
      !job().supervisor_files.has_room(SupervisorFiles::Claim::optional))
    return nullptr;
  Pipe& pipe = Pipe::offer(*end, socket);
  // Whoever turns it real may have only one end, and the bytes for that go in at the other.
  if (send_to_supervisor({.slot = &pipe.path_fd}, fd) < 0) return pipe.discard(), nullptr;
  job().supervisor_files.add(pipe.supervisor_files = 1);
  job().wakeups.supervisor = true;
  end->pipe = &pipe;
  end->state.flags = static_cast<int>(flags);
  descriptor(fd).kind = Descriptor::Kind::pipe;
  return &pipe;
}

// While its listener is the job's alone, nothing but an accept there can end a queued connection.
// So no later one can have the same two endpoints.
Pipe* find_offer(const Socket& accepted) REQUIRES_JOB_LOCK {
  for (Pipe& pipe : job().channels) {
    if (pipe.nature == Pipe::Nature::offered && pipe.socket->listener == accepted.listener &&
        pipe.socket->near == accepted.far && pipe.socket->far == accepted.near)
      return &pipe;
  }
  return nullptr;
}

Socket describe(int fd, Position listener) {
  return {
      .type = SOCK_STREAM,
      .listener = listener,
      .near = ask_endpoint(SYS_getsockname, fd),
      .far = ask_endpoint(SYS_getpeername, fd),
      .offered_until = read_clock() + std::min(job().round_trip + kTimeToAccept, kLongestOffer)};
}

// False if an offer may yet come. After the last try none can.
bool settle_accepted(int fd, const Socket& socket, bool is_last_try) {
  const JobLock lock;
  if (Pipe* offer = find_offer(socket)) {
    Pipe* ours = offer->reader()->tcp.freedom == Freedom::imitation ? adopt(fd, socket) : nullptr;
    ours ? ours->take_up(*offer) : offer->leave_to_kernel();
    return true;
  }
  Description* listener = find_listener(socket.near.port);
  if (!listener || listener->tcp.offers_due == 0) return true;
  // The connect has found the queue full, or its process has been killed.
  if (is_last_try) listener->tcp.offers_due = 0, listener->tcp.write_offs++;
  return is_last_try;
}

}  // namespace

void note_listener(int fd) {
  const uint16_t port = ask_endpoint(SYS_getsockname, fd).port;
  if (const JobLock lock; imitable(fd)) imitable(fd)->tcp.listens_at = port;
}

long connect_and_offer(int fd, const sockaddr* address, socklen_t length) {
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
      listener->tcp.offers_due++;
    }
  }
  const long result = call_outside(syscall_args(SYS_connect, fd, address, length));
  if (expected == 0) return result;

  const Socket socket = describe(fd, expected);
  const JobLock lock;
  Description* listener = find_listener(port);
  if (!listener || listener->opened_at != expected || listener->tcp.write_offs != write_offs)
    return result;
  listener->tcp.offers_due--;
  // On loopback a connect that does not block has usually ended all the same.
  const bool is_made = (result == 0 || result == -EINPROGRESS) && socket.far.port == port;
  if (Pipe* offer = is_made && !listener->tcp.is_slow_to_accept ? adopt(fd, socket) : nullptr)
    offer->publish();
  return result;
}

void take_up_offer(int listener, int fd) {
  constexpr timespec kMoment = to_span(kMillisecond / 2);
  Position expected;
  {
    const JobLock lock;
    Description *parent = descriptor(listener).shared, *accepted = descriptor(fd).shared;
    if (!parent || !accepted || thread().in_use.has_moved) return;
    accepted->tcp.freedom = parent->tcp.freedom;  // it has the listener's options
    parent->tcp.is_slow_to_accept = false;
    expected = parent->opened_at;
  }
  const Socket socket = describe(fd, expected);
  // The kernel wakes us before the connect has returned.
  const Time end = read_clock() + kTimeToAccept;
  for (bool is_last = false; !settle_accepted(fd, socket, is_last);) {
    // As a call that the world can see, so that no other thread takes a checkpoint meanwhile.
    is_last = call_outside(syscall_args(SYS_nanosleep, &kMoment, 0)) < 0 || read_clock() > end;
  }
}

long settle_offer(int fd) {
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Pipe* offer = own_pipe(fd);
    if (!offer || offer->nature != Pipe::Nature::offered) return 0;
    Description* listener = find_listener(offer->socket->far.port);
    // An event loop that has called its own server accepts only once this call has returned.
    if (listener && listener->holders == 1 && listener->is_held_by(process()))
      return offer->finish_turning_real(), 0;
    if (listener && read_clock() < offer->socket->offered_until) {
      need_progress("an accept in the job", offer->event_count);
      return thread().need.is_brief = true, kAgain;
    }
    if (listener) listener->tcp.is_slow_to_accept = true;
    return offer->finish_turning_real(), 0;
  }));
  return notice_real_pipes(), 0;
}

}  // namespace ahead::run

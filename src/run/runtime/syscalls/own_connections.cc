#include "run/runtime/syscalls/own_connections.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/relay.h"
#include "run/runtime/kernel/signal_log.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/syscalls/early_input.h"
#include "run/runtime/syscalls/own_sockets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/unseen_descriptions.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

using Freedom = TcpSocket::Freedom;

// Loopback has usually done its work when the call returns. It is late only if the kernel has left
// its packets to a thread, and never comes if a firewall drops them.
constexpr int kMillisecondsToConnect = 100;

struct Address {
  long ask(long call, long fd) { return sys(call, fd, &bytes, &length); }
  long give_to(sockaddr* address, socklen_t* room) const {
    return address ? give_bytes(address, &bytes, std::min(length, *room)) ?: give(room, length) : 0;
  }

  sockaddr_in6 bytes{};
  socklen_t length = sizeof bytes;
};

Endpoint endpoint_of(const Address& address) {
  Endpoint endpoint{.port = address.bytes.sin6_port};
  if (address.bytes.sin6_family == AF_INET6 && address.length == sizeof(sockaddr_in6)) {
    memcpy(endpoint.host.data(), &address.bytes.sin6_addr, sizeof endpoint.host);
    return endpoint;
  }
  sockaddr_in old;
  memcpy(&old, &address.bytes, sizeof old);
  endpoint.host = {0, 0, Endpoint::kIpv4Mark, old.sin_addr.s_addr};
  return old.sin_family == AF_INET && address.length >= sizeof old ? endpoint : Endpoint{};
}

// `call` is getsockname or getpeername. The port is 0 if that fails.
Endpoint ask_endpoint(long call, long fd) {
  Address address;
  address.ask(call, fd);
  return endpoint_of(address);
}

short await_events(long fd, short events, int milliseconds) {
  pollfd polled{.fd = static_cast<int>(fd), .events = events};
  sys(SYS_poll, &polled, 1, milliseconds);
  return polled.revents;
}

// Connecting a UDP socket sends nothing, and the route to an address of this machine starts there.
bool is_on_this_machine(const Address& address) {
  const Endpoint wanted = endpoint_of(address);
  if (wanted.is_loopback() || wanted.is_wildcard()) return true;
  const OwnedFd trial(open_own(
      [&] { return sys(SYS_socket, address.bytes.sin6_family, SOCK_DGRAM | SOCK_CLOEXEC, 0); }));
  return sys(SYS_connect, trial.get(), &address.bytes, address.length) == 0 &&
         ask_endpoint(SYS_getsockname, trial.get()).host == wanted.host;
}

// For an address of this machine. Without SO_REUSEPORT, no other listener can serve it too.
Pipe* find_listener(Endpoint wanted) REQUIRES_JOB_LOCK {
  if (wanted.is_wildcard()) wanted.host[3] = __builtin_bswap32(wanted.is_ipv4() ? 0x7f000001 : 1);
  for (Pipe& pipe : job().channels) {
    if (pipe.kind == Pipe::Kind::listener && pipe.has_readers() && pipe.socket->serves(wanted))
      return &pipe;
  }
  return nullptr;
}

// Whether the descriptor can become one of the job's own. No other may stand for the socket.
bool can_adopt(int fd) REQUIRES_JOB_LOCK {
  const Description* end = descriptor(fd).shared;
  const std::span all(program().descriptors, program().descriptor_end);
  return end && !end->pipe && end->tcp.freedom == Freedom::imitation && end->holders == 1 &&
         end->released.at() <= job().journal.released && !program().borrows_memory &&
         std::ranges::count(all, end, &Descriptor::shared) == 1 &&
         (sys(SYS_fcntl, fd, F_GETFL) & ~O_NONBLOCK) == O_RDWR &&
         job().supervisor_files.has_room(SupervisorFiles::Claim::optional);
}

// Before the kernel puts a connection in its own queue. Those in the job's must be accepted first,
// or lie in the kernel's by then, since they would go behind it if the listener turned real later.
long await_empty_queue(Pipe& listener) REQUIRES_JOB_LOCK {
  if (listener.nature == Pipe::Nature::turning_real)
    return need_progress("a connection that the kernel must know");
  const Pipe* first = listener.first_queued();
  if (!first) return 0;
  if (first->may_soon_be_accepted()) return need_progress_or_pause("an accept in the job");
  return listener.leave_to_kernel(), need_nothing();
}

// The listener that has room for a connection from `fd`, or null if that is for the kernel to make.
long find_room(int fd, Endpoint wanted, bool may_join, Pipe*& listener) REQUIRES_JOB_LOCK {
  listener = find_listener(wanted);
  if (!listener) return 0;
  if (may_join && listener->nature == Pipe::Nature::ours && can_adopt(fd) &&
      listener->count_queued() <= listener->socket->backlog)
    return 0;
  return await_empty_queue(*std::exchange(listener, nullptr));
}

// Connects `fd`, and returns the far end. The kernel's queue must have been empty, and -EAGAIN says
// that an outsider has come at that very moment, or that the kernel did not make the connection.
long make_both_ends(int fd, const Address& address, long listener) {
  const auto connect = [&] { return sys(SYS_connect, fd, &address.bytes, address.length); };
  const long started = connect();
  if (started != 0 && started != -EINPROGRESS) return kUseMount;
  tcp_info queue{};
  socklen_t size = sizeof queue;
  const bool is_alone = await_events(fd, POLLOUT, kMillisecondsToConnect) == POLLOUT &&
                        await_events(listener, POLLIN, kMillisecondsToConnect) == POLLIN &&
                        sys(SYS_getsockopt, listener, SOL_TCP, TCP_INFO, &queue, &size) == 0 &&
                        queue.tcpi_unacked == 1;  // for a listener, the length of its queue
  if (!is_alone) return -EAGAIN;
  OwnedFd far(open_own([&] { return sys(SYS_accept4, listener, 0, 0, SOCK_CLOEXEC); }));
  const bool is_ours = far.get() >= 0 && ask_endpoint(SYS_getpeername, far.get()) ==
                                             ask_endpoint(SYS_getsockname, fd);
  return is_ours ? far.keep() : -EAGAIN;
}

// Leaves the socket as it was before its connect.
void disconnect(int fd) {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  sys(SYS_connect, fd, &nowhere, sizeof nowhere);
  kernel_option(fd, SOL_SOCKET, SO_ERROR);
}

// Whoever turns a connection real may have only one end, and the bytes for that go in at the other.
// So the supervisor gets a copy of each. `pipe` is the one that this end reads.
bool give_supervisor_copy(long fd, Pipe& pipe) REQUIRES_JOB_LOCK {
  if (send_to_supervisor({.slot = &pipe.path_fd}, static_cast<int>(fd)) < 0) return false;
  job().supervisor_files.add(pipe.supervisor_files = 1);
  job().wakeups.supervisor = true;
  return true;
}

// A connection keeps its port if it is made again in the kernel's queue. An old kernel can see to
// that only for a port that no other connection has, as one from bind.
bool can_keep_port(int fd, const Address& peer) {
  uint32_t range = 0;
  socklen_t size = sizeof range;
  if (sys(SYS_getsockopt, fd, SOL_IP, Socket::kLocalPortRange, &range, &size) == 0) return true;
  const sockaddr_in6 any{.sin6_family = peer.bytes.sin6_family};
  return ask_endpoint(SYS_getsockname, fd).port != 0 || sys(SYS_bind, fd, &any, sizeof any) == 0;
}

// `real` is a copy of the kernel's listener.
long join_queue(int fd, const Address& address, Pipe& listener, long real) REQUIRES_JOB_LOCK {
  if (await_events(real, POLLIN, 0) != 0) return kUseMount;
  if (!can_keep_port(fd, address)) return listener.leave_to_kernel(), kRestart;
  const auto flags = static_cast<int>(sys(SYS_fcntl, fd, F_GETFL));
  sys(SYS_fcntl, fd, F_SETFL, flags | O_NONBLOCK);
  const OwnedFd far(make_both_ends(fd, address, real));
  sys(SYS_fcntl, fd, F_SETFL, flags);
  if (far.get() == -EAGAIN) {
    // Only an accept takes it out of the kernel's queue again.
    listener.reader()->tcp.abandoned_port = ask_endpoint(SYS_getsockname, fd).port;
    listener.leave_to_kernel();
    return disconnect(fd), kRestart;
  }
  AHEAD_PASS(far.get());

  Description& near = *descriptor(fd).shared;
  near.state = {flags & O_NONBLOCK ? Socket::kIsConnecting : 0, flags};
  Pipe& pipe = listener.add_connection(actor(), near,
                                       {.type = SOCK_STREAM,
                                        .near = ask_endpoint(SYS_getsockname, fd),
                                        .far = ask_endpoint(SYS_getpeername, fd)});
  if (!give_supervisor_copy(fd, pipe) || !give_supervisor_copy(far.get(), *pipe.partner)) {
    // Nobody has seen it. Its pipes go with the far end, once the supervisor has what was sent.
    pipe.writer()->is_queued = false;
    pipe.forget(near);
    near.pipe = nullptr;
    return disconnect(fd), kUseMount;
  }
  descriptor(fd).kind = Descriptor::Kind::pipe;
  program().touches_outside = true;
  return flags & O_NONBLOCK ? -EINPROGRESS : 0;
}

// kRestart unless the job's queue has a connection, which it then takes.
long accept_queued(int listener, int flags, Address& peer) {
  OwnedFd number(sys(SYS_fcntl, listener, F_DUPFD_CLOEXEC, 0));
  AHEAD_PASS(number.get() >= kMaxDescriptors ? -EMFILE : number.get());
  DescriptorFetch fetch;
  AHEAD_PASS(fetch.prepare());
  Descriptor accepted{.kind = Descriptor::Kind::pipe, .cloexec = (flags & SOCK_CLOEXEC) != 0};
  AHEAD_PASS(with_channel(listener, [&](Pipe& queue, Description&) REQUIRES_JOB_LOCK -> long {
    Pipe* connection = queue.first_queued();
    if (!connection) return kRestart;
    if (connection->nature != Pipe::Nature::ours) return kTurningReal;
    if (!queue.observe_queue(actor())) return need_checkpoint();
    accepted.shared = connection->writer();
    AHEAD_PASS(fetch.ask(*accepted.shared));
    queue.accept(actor(), process(), *accepted.shared, O_RDWR | (flags & SOCK_NONBLOCK));
    return 0;
  }));
  const OwnedFd real(fetch.take());
  if (real.get() < 0 ||
      replace_descriptor(static_cast<int>(number.get()), real.get(), accepted.cloexec) < 0)
    die("cannot fetch a connection from the supervisor");
  peer.ask(SYS_getpeername, real.get());
  program().touches_outside = true;
  return install(number, accepted);
}

long accept_outsider(int listener, int flags, Address& peer) {
  AHEAD_PASS(redeliver_all_signals());
  AHEAD_PASS(wait_until_committed("a socket"));
  const long fd = with_channel(listener, [&](Pipe& queue, Description&) REQUIRES_JOB_LOCK -> long {
    if (queue.first_queued()) return kRestart;
    const long taken = sys(SYS_accept4, listener, &peer.bytes, &peer.length, flags);
    return taken == -EAGAIN ? kRestart : taken;
  });
  AHEAD_PASS(count_holders(fd, flags & SOCK_CLOEXEC, true));
  inherit_freedom(listener, static_cast<int>(fd));
  if (process().has_relay) await_relayed_signals();
  return fd;
}

bool has_connection_in_front(int listener) {
  const Description* end = descriptor(listener).shared;
  return end && end->tcp.connections_in_front > 0;
}

// For a listener that has turned real: see supervisor/output/queued_connections.h.
long accept_from_front(int listener, int flags, Address& peer) {
  AHEAD_PASS(redeliver_all_signals());
  AHEAD_PASS(wait_until_committed("a socket"));
  OwnedFd number(sys(SYS_fcntl, listener, F_DUPFD_CLOEXEC, 0));
  AHEAD_PASS(number.get());
  DescriptorFetch fetch;
  AHEAD_PASS(fetch.prepare());
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (!has_connection_in_front(listener)) return kRestart;
    AHEAD_PASS(fetch.ask(*descriptor(listener).shared));
    return descriptor(listener).shared->tcp.connections_in_front--, 0;
  }));
  const OwnedFd real(fetch.take());
  if (real.get() < 0) return -ECONNABORTED;
  const auto fd = static_cast<int>(number.get());
  AHEAD_PASS(replace_descriptor(fd, real.get(), flags & SOCK_CLOEXEC));
  sys(SYS_fcntl, fd, F_SETFL, flags & SOCK_NONBLOCK);
  peer.ask(SYS_getpeername, fd);
  return count_holders(number.keep(), flags & SOCK_CLOEXEC, true);
}

// Who has connected.
constexpr long kNobody = 0, kFromJob = 1, kFromOutside = 2;

long find_arrival(int listener) {
  const bool blocks = !(descriptor(listener).flags() & O_NONBLOCK);
  if (!blocks && !has_queued_connection(listener)) AHEAD_PASS(order_look_for_news());
  return with_channel(listener, [&](Pipe& queue, Description&) REQUIRES_JOB_LOCK -> long {
    if (queue.first_queued()) return kFromJob;
    if (!blocks && !queue.observe_emptiness(actor())) return need_checkpoint();
    return has_outside_connection(listener) ? kFromOutside : blocks ? kNobody : -EAGAIN;
  });
}

}  // namespace

void adopt_listener(int fd, int backlog) {
  const Socket socket{.type = SOCK_STREAM,
                      .near = ask_endpoint(SYS_getsockname, fd),
                      .is_only_ipv6 = kernel_option(fd, SOL_IPV6, IPV6_V6ONLY) != 0,
                      .backlog = std::min<uint32_t>(backlog, SOMAXCONN)};
  const JobLock lock;
  if (!is_committed() || actor().may_guess() || !can_adopt(fd)) return;
  Description& end = *descriptor(fd).shared;
  if (send_to_supervisor({.kept_for = &end}, fd) < 0) return;
  job().wakeups.supervisor = true;
  end.count_kernel_fd();
  end.is_lent = true;  // so that the supervisor closes its copy in the place of the last close
  end.state.flags = static_cast<int>(sys(SYS_fcntl, fd, F_GETFL));
  sys(SYS_fcntl, fd, F_SETFL, end.state.flags | O_NONBLOCK);
  Pipe::listen(end, socket);
  descriptor(fd).kind = Descriptor::Kind::pipe;
}

long connect_own(int fd, const sockaddr* given, socklen_t length) {
  Address address{.length = std::min<socklen_t>(length, sizeof address.bytes)};
  if (job().channels.empty() || length > sizeof(sockaddr_storage) ||
      take_bytes(&address.bytes, given, address.length) < 0)
    return kUseMount;
  const Endpoint wanted = endpoint_of(address);
  if (const JobLock lock; wanted.port == 0 || !find_listener(wanted)) return kUseMount;
  if (!is_on_this_machine(address) || ask_endpoint(SYS_getpeername, fd).port != 0) return kUseMount;
  AHEAD_PASS(is_unseen_description(fd) ? await_verdict() : wait_until_committed("a socket"));

  DescriptorFetch fetch;
  const bool may_join = fetch.prepare() == 0;
  Position id = 0;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Pipe* listener;
    AHEAD_PASS(find_room(fd, wanted, may_join, listener));
    if (!listener) return kUseMount;
    id = listener->reader()->opened_at;
    // The supervisor answers before it sends the batch that has this position.
    listener->reader()->last_use = job().journal.append<Remark>(&actor()).at;
    return fetch.ask(*listener->reader());
  }));
  const OwnedFd real(fetch.take());
  if (real.get() < 0) return kUseMount;
  // No wait is allowed from here on, since our copy would keep a closed listener open.
  const JobLock lock;
  Pipe* listener;
  if (find_room(fd, wanted, true, listener) < 0 || !listener || listener->reader()->opened_at != id)
    return kRestart;
  return join_queue(fd, address, *listener, real.get());
}

long connect_again(int fd, const sockaddr* address, socklen_t length) {
  sockaddr given{};
  if (!own_pipe(fd) || !own_pipe(fd)->is_connection() || length < sizeof given ||
      length > sizeof(sockaddr_in6) || !readable(reinterpret_cast<const char*>(address), length) ||
      take_bytes(&given, address, sizeof given) < 0 || given.sa_family == AF_UNSPEC)
    return kUseMount;
  return with_pipe(fd, [](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(observe_state(end));
    if (!(end.state.offset & Socket::kIsConnecting)) return -EISCONN;
    if (pipe.is_reset() || pipe.has_sent_end()) return kTurningReal;
    return end.move(actor(), {end.state.offset & ~Socket::kIsConnecting, end.state.flags}), 0;
  });
}

long accept_own(int listener, sockaddr* address, socklen_t* length, int flags) {
  const bool is_plain = !(flags & ~(SOCK_CLOEXEC | SOCK_NONBLOCK)) &&
                        (!address || (writable(length) && static_cast<int>(*length) >= 0 &&
                                      writable(reinterpret_cast<char*>(address),
                                               std::min<size_t>(*length, sizeof(sockaddr_in6)))));
  Address peer;
  if (has_connection_in_front(listener) && !is_own_listener(listener)) {
    if (flags & ~(SOCK_CLOEXEC | SOCK_NONBLOCK)) return -EINVAL;
    if (!is_plain) return -EFAULT;
    const long fd = accept_from_front(listener, flags, peer);
    AHEAD_PASS(fd);
    return peer.give_to(address, length), fd;
  }
  if (!is_own_listener(listener) || !is_plain) return kUseMount;
  const long arrival = find_arrival(listener);
  AHEAD_PASS(arrival);
  if (arrival == kNobody) return sleep_until_ready({.fd = listener, .events = POLLIN}) ?: kRestart;
  const long fd = arrival == kFromJob ? accept_queued(listener, flags, peer)
                                      : accept_outsider(listener, flags, peer);
  AHEAD_PASS(fd);
  return peer.give_to(address, length), fd;
}

void note_shutdown(int fd) {
  if (!has_connection_in_front(fd) || kernel_option(fd, SOL_SOCKET, SO_ACCEPTCONN) > 0) return;
  const JobLock lock;
  TcpSocket& listener = descriptor(fd).shared->tcp;
  listener.connections_in_front = 0, listener.is_shut_down = true;
  job().journal.append<Remark>(&actor());  // whose release has the supervisor look
  job().journal.ask_to_close_batch(Journal::Urgency::urgent);
}

void require_whole_queue_in_kernel(int fd) {
  if (has_connection_in_front(fd))
    die("cannot pass on a listener whose queue has connections from both the job and another "
        "program; run the job with `ahead run --wait`");
}

bool is_abandoned_connection(int listener, int fd) {
  Description* socket = descriptor(listener).shared;
  if (!socket || socket->tcp.abandoned_port == 0) return false;
  // It has been reset, after which getpeername tells nothing.
  Address peer{.length = sizeof(sockaddr_in)};
  sys(SYS_getsockopt, fd, SOL_SOCKET, SO_PEERNAME, &peer.bytes, &peer.length);
  const JobLock lock;
  if (peer.bytes.sin6_port != socket->tcp.abandoned_port || !(await_events(fd, 0, 0) & POLLHUP))
    return false;
  return socket->tcp.abandoned_port = 0, true;
}

bool has_queued_connection(int listener) {
  const JobLock lock;
  return own_pipe(listener)->first_queued() != nullptr;
}

// The job's own pass through that queue only while their maker has the lock.
bool has_outside_connection(int listener) { return await_events(listener, POLLIN, 0) != 0; }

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

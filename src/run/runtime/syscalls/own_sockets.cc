#include "run/runtime/syscalls/own_sockets.h"

#include <climits>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/kernel/spare_descriptors.h"
#include "run/runtime/syscalls/accepting.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

using Kind = Pipe::Kind;

constexpr socklen_t kPathAt = offsetof(sockaddr_un, sun_path);
constexpr SocketAddress kUnnamed{.local = {AF_UNIX}, .length = kPathAt};

bool is_own(int fd, Kind kind) { return own_pipe(fd) && own_pipe(fd)->kind == kind; }
bool is_connected(int fd) { return own_socket(fd) && own_pipe(fd)->partner; }

Description& open_end(int type) REQUIRES_JOB_LOCK {
  return Description::open(actor(), process(), {.flags = O_RDWR | (type & SOCK_NONBLOCK)});
}

SocketAddress kernel_address_of(int fd) {
  SocketAddress address{.length = sizeof(sockaddr_un)};
  sys(SYS_getsockname, fd, &address, &address.length);
  return address;
}

int kernel_option(long fd, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  sys(SYS_getsockopt, fd, level, name, &value, &size);
  return value;
}

// ---- Addresses of TCP. An IPv4 one may also be written as IPv6, as a JVM always does.

enum class Host : uint8_t { other, any, ipv4_loopback, ipv6_loopback };
constexpr uint32_t kLoopback = __builtin_bswap32(INADDR_LOOPBACK),
                   kMapped = __builtin_bswap32(0xffff);

Host host_of(const SocketAddress& address) {
  if (address.ipv4.sin_family == AF_INET) {
    const uint32_t host = address.ipv4.sin_addr.s_addr;
    return host == kLoopback ? Host::ipv4_loopback : host == 0 ? Host::any : Host::other;
  }
  const uint32_t* words = address.ipv6.sin6_addr.s6_addr32;
  if (words[0] != 0 || words[1] != 0) return Host::other;
  if (words[2] == kMapped) return words[3] == kLoopback ? Host::ipv4_loopback : Host::other;
  if (words[2] != 0) return Host::other;
  return words[3] == __builtin_bswap32(1) ? Host::ipv6_loopback
         : words[3] == 0                  ? Host::any
                                          : Host::other;
}

// Both families keep the port in the same place.
in_port_t port_of(const SocketAddress& address) { return address.ipv4.sin_port; }

SocketAddress loopback_address(int domain, Host host, in_port_t port) {
  if (domain == AF_INET)
    return {.ipv4 = {AF_INET, port, {kLoopback}}, .length = sizeof(sockaddr_in)};
  SocketAddress address{.ipv6 = {AF_INET6, port}, .length = sizeof(sockaddr_in6)};
  uint32_t* words = address.ipv6.sin6_addr.s6_addr32;
  words[2] = host == Host::ipv4_loopback ? kMapped : 0;
  words[3] = host == Host::ipv4_loopback ? kLoopback : __builtin_bswap32(1);
  return address;
}

// ---- Connecting.

struct Destination {
  SocketAddress address{};
  FileId file;  // if it is a path
};

bool has_path(const SocketAddress& address) {
  return address.local.sun_family == AF_UNIX && address.length > kPathAt &&
         address.local.sun_path[0] != '\0';
}

long find_socket_file(const SocketAddress& address, FileId& file) {
  char path[sizeof address.local.sun_path + 1] = {};
  memcpy(path, address.local.sun_path, address.length - kPathAt);
  Target target;
  AHEAD_PASS(find(AT_FDCWD, path, 0, target));
  file = target.in_share ? FileId{job().settings.device, static_cast<uint64_t>(target.inode.ino)}
                         : FileId::of(target.status);
  return target.in_share ? 0 : require_local(W_OK, target, AT_EACCESS);
}

long read_destination(Socket& client, const sockaddr* given, socklen_t length, Destination& to) {
  const size_t least = client.domain == AF_UNIX   ? kPathAt + 1
                       : client.domain == AF_INET ? sizeof(sockaddr_in)
                                                  : sizeof(sockaddr_in6);
  if (length < least || length > sizeof(sockaddr_un) || readable_bytes(given, length) < length ||
      given->sa_family != client.domain)
    return kUseMount;
  memcpy(&to.address, given, length);
  to.address.length = length;
  if (!client.is_tcp()) return has_path(to.address) ? find_socket_file(to.address, to.file) : 0;
  const Host host = host_of(to.address);
  const bool only_ipv6 = static_cast<uint32_t>(*client.find_option(IPPROTO_IPV6, IPV6_V6ONLY)) != 0;
  return host == Host::ipv6_loopback || (host == Host::ipv4_loopback && !only_ipv6) ? 0 : kUseMount;
}

bool listens_at(const Socket& listener, const Destination& to) {
  if (listener.is_tcp() == (to.address.local.sun_family == AF_UNIX)) return false;
  if (has_path(to.address)) return listener.file == to.file;
  if (!listener.is_tcp())
    return listener.name.length == to.address.length &&
           memcmp(&listener.name, &to.address, to.address.length) == 0;
  const Host bound = host_of(listener.name), wanted = host_of(to.address);
  const bool takes_family =
      wanted == Host::ipv4_loopback ? listener.takes_ipv4 : listener.domain == AF_INET6;
  return port_of(listener.name) == port_of(to.address) &&
         (bound == wanted || (bound == Host::any && takes_family));
}

// If a listener turns real, the supervisor needs a descriptor for each queued client that is open.
bool may_queue_another() REQUIRES_JOB_LOCK {
  uint32_t queued = 0;
  for (const Pipe& pipe : job().channels) {
    if (pipe.kind != Kind::listener || pipe.nature == Pipe::Nature::real) continue;
    for (const Description* end = pipe.more_ends(); end; end = end->next_end)
      queued += end->state.offset & Pipe::kQueued && end->pipe->has_writers();
  }
  return queued == 0 || job().supervisor_files.has_room(SupervisorFiles::Claim::needed, queued);
}

// kUseMount if the kernel is to make the connection, or refuse it.
long find_listener(const Socket& client, const Destination& to, Pipe*& found) REQUIRES_JOB_LOCK {
  for (Pipe& pipe : job().channels) {
    if (pipe.kind != Kind::listener || !listens_at(*pipe.socket, to)) continue;
    // The kernel must have closed it too, before it is asked.
    if (!pipe.has_readers()) {
      if (!pipe.observe_readers(actor())) return need_checkpoint();
      continue;
    }
    Socket& listener = *pipe.socket;
    listener.is_public |=
        client.is_bound || pipe.count_queued() > listener.backlog || !may_queue_another();
    if (listener.is_public || pipe.nature != Pipe::Nature::ours || listener.type != client.type)
      break;
    return found = &pipe, 0;
  }
  return kUseMount;
}

// Returns the client's new end. The other waits in the listener's queue.
Description& queue_connection(Pipe& listener, Socket client, int flags,
                              const Destination& to) REQUIRES_JOB_LOCK {
  Socket server{.domain = listener.socket->domain,
                .type = client.type,
                .peer_pid = process().pid,
                .listener = &listener};
  client.peer_pid = listener.socket->peer_pid;
  if (client.is_tcp()) {
    const Host host = host_of(to.address);
    client.peer = loopback_address(client.domain, host, port_of(to.address));
    server.name = loopback_address(server.domain, host, port_of(to.address));
    server.peer = loopback_address(server.domain, host, port_of(client.name));
    std::ranges::copy(listener.socket->options, server.options);
  } else {
    client.name = server.peer = kUnnamed;
    client.peer = server.name = listener.socket->name;
  }
  const uint64_t bits = client.is_tcp() && flags & O_NONBLOCK ? Pipe::kConnecting : 0;
  Description& ours = Description::open(actor(), process(), {bits, flags});
  Description& theirs = open_end(0);
  Pipe::join(ours, client, theirs, server);
  listener.add_end(theirs);
  theirs.move(actor(), {Pipe::kQueued, O_RDWR});
  theirs.release(actor(), process());
  listener.announce();
  return ours;
}

// A connection is a new description, which takes the socket's place under each of its numbers. The
// old one is left as it was, for the checkpoints that have it.
void replace_socket(const Description& old, Description& connected, const OwnedFd& placeholder) {
  for (int fd = 0; fd < program().descriptor_end; fd++) {
    Descriptor end = descriptor(fd);
    if (end.shared != &old) continue;
    if (placeholder.get() >= 0) sys(SYS_dup3, placeholder.get(), fd, end.cloexec ? O_CLOEXEC : 0);
    end.shared = &connected;
    forget(fd, end);
    for (Interest& interest : std::span(program().interests, program().interest_count)) {
      if (interest.fd == fd) interest.reported = 0;
    }
  }
}

// A program that was told EINPROGRESS may ask again.
long connect_again(int fd) {
  return with_pipe(fd, [](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    if (pipe.socket->type == SOCK_DGRAM || pipe.is_reset() || !pipe.socket->is_tcp())
      return kTurningReal;
    AHEAD_PASS(observe_state(end));
    if (!(end.state.offset & Pipe::kConnecting)) return -EISCONN;
    return end.move(actor(), {end.state.offset & ~Pipe::kConnecting, end.state.flags}), 0;
  });
}

// ---- Receiving.

constexpr int kReceiveFlags =
    MSG_DONTWAIT | MSG_PEEK | MSG_WAITALL | MSG_CMSG_CLOEXEC | MSG_NOSIGNAL;

bool can_receive(int fd, int flags) {
  if (is_own(fd, Kind::messages)) return !(flags & ~(kReceiveFlags | MSG_TRUNC));
  const bool peeks_at_all = flags & MSG_PEEK && flags & MSG_WAITALL;
  return is_own(fd, Kind::stream) && !(flags & ~kReceiveFlags) && !peeks_at_all;
}

// Returns the size of a message, even if that is more than fitted.
long receive(int fd, std::span<char> bytes, int flags) {
  // Unlike read, this waits for bytes even if it has no room for them.
  if (bytes.empty() && is_own(fd, Kind::stream)) return make_pipe_real(fd) ?: kRestart;
  const long first = read_pipe(fd, bytes, flags);
  if (first <= 0 || !(flags & MSG_WAITALL) || !is_own(fd, Kind::stream)) return first;
  AHEAD_PASS(await_verdict());
  size_t done = first;
  while (done < bytes.size()) {
    fd = follow_descriptor(fd);
    const std::span<char> rest = bytes.subspan(done);
    const long more =
        is_own(fd, Kind::stream)
            ? read_pipe(fd, rest, flags)
            : take_input(syscall_args(SYS_recvfrom, fd, rest.data(), rest.size(), flags, 0, 0),
                         "a socket", flags & MSG_DONTWAIT);
    // A part has been taken, so only a signal may end the call early.
    if ((await_verdict() < 0 || more == kRestart) && !thread().interrupted) continue;
    if (more <= 0) break;
    done += more;
  }
  return static_cast<long>(done);
}

// Only a Unix socket tells who sent its bytes, and only if that has a name.
SocketAddress sender_of(const Socket& socket, long got) {
  return !socket.is_tcp() && got > 0 && socket.peer.length > kPathAt ? socket.peer
                                                                     : SocketAddress{};
}

long receive_message(int fd, msghdr* message, int flags) {
  if (!writable(message) || message->msg_iovlen > IOV_MAX ||
      !readable(message->msg_iov, message->msg_iovlen))
    return kUseMount;
  const std::span parts(message->msg_iov, message->msg_iovlen);
  const Socket socket = *own_socket(fd);
  std::span<char> bytes;
  AHEAD_PASS(join(parts, false, bytes));
  const long size = receive(fd, bytes, flags);
  AHEAD_PASS(size);
  AHEAD_PASS(await_verdict());
  const long got = std::min(size, std::ssize(bytes));
  AHEAD_PASS(scatter(bytes.first(got), parts));
  message->msg_controllen = 0;
  message->msg_flags = (size > got ? MSG_TRUNC : 0) | (flags & MSG_CMSG_CLOEXEC);
  if (message->msg_name)
    AHEAD_PASS(give_address(sender_of(socket, size), as_word(message->msg_name),
                            as_word(&message->msg_namelen)));
  return flags & MSG_TRUNC ? size : got;
}

// ---- Options.

// What the kernel would make of it is found out on a socket that nobody else has.
long try_option(const Socket& socket, const SyscallArgs& call, uint64_t& word) {
  const long* a = call.arguments;
  const auto* value = reinterpret_cast<const int*>(a[3]);
  if (static_cast<socklen_t>(a[4]) != sizeof(int) || !readable(value) || *value < 0)
    return kUseMount;
  const OwnedFd spare(sys(SYS_socket, socket.domain, socket.type | SOCK_CLOEXEC, 0));
  if (spare.get() < 0) return kUseMount;
  AHEAD_PASS(sys(SYS_setsockopt, spare.get(), a[1], a[2], value, sizeof *value));
  word = Socket::option_word(
      *value, kernel_option(spare.get(), static_cast<int>(a[1]), static_cast<int>(a[2])));
  return 0;
}

long give_option(const SyscallArgs& call, const auto& value) {
  auto* length = reinterpret_cast<socklen_t*>(call.arguments[4]);
  if (!writable(length)) return -EFAULT;
  if (static_cast<int>(*length) < 0) return -EINVAL;
  const size_t size = std::min<size_t>(*length, sizeof value);
  if (!writable(reinterpret_cast<char*>(call.arguments[3]), size)) return -EFAULT;
  memcpy(reinterpret_cast<char*>(call.arguments[3]), &value, size);
  return *length = size, 0;
}

// A connection that has turned real is between other addresses, and was made by the supervisor. The
// job's processes go on being told what they were told before.
const Socket* connection_of(int fd) {
  const Description* end = descriptor(fd).shared;
  return end && end->pipe && end->pipe->partner ? end->pipe->socket : nullptr;
}

// The kernel forgets a TCP peer once both sides have finished.
long require_peer(Pipe& pipe, Description& end) REQUIRES_JOB_LOCK {
  if (!pipe.socket->is_tcp()) return 0;
  if (!pipe.observe_writers(actor()) || !pipe.partner->observe_readers(actor()))
    return need_checkpoint();
  const bool has_finished = !pipe.has_writers() || pipe.writer()->state.offset & Pipe::kShutWrite;
  return pipe.is_reset() || (has_finished && end.state.offset & Pipe::kShutWrite) ? -ENOTCONN : 0;
}

}  // namespace

Descriptor describe_end(Description& end, int type) {
  return {.kind = Descriptor::Kind::pipe, .cloexec = (type & SOCK_CLOEXEC) != 0, .shared = &end};
}

long give_address(const SocketAddress& address, long buffer, long length_pointer) {
  auto* length = reinterpret_cast<socklen_t*>(length_pointer);
  if (!writable(length)) return -EFAULT;
  if (static_cast<int>(*length) < 0) return -EINVAL;
  const size_t size = std::min(*length, address.length);
  if (!writable(reinterpret_cast<char*>(buffer), size)) return -EFAULT;
  memcpy(reinterpret_cast<char*>(buffer), &address, size);
  *length = address.length;
  return 0;
}

bool can_be_own(int domain, int type, int protocol) {
  type &= ~kCreationFlags;
  if (domain == AF_UNIX) return type == SOCK_STREAM || type == SOCK_SEQPACKET;
  return (domain == AF_INET || domain == AF_INET6) && type == SOCK_STREAM &&
         (protocol == 0 || protocol == IPPROTO_TCP);
}

long open_own_socket(OwnedFd& made, int domain, int type) {
  Description* end = nullptr;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
    end = &open_end(type);
    Socket& socket = job().heap.make<Socket>() = {domain, type & ~kCreationFlags};
    Pipe::between(*end, *end, Kind::unconnected).socket = &socket;
    return 0;
  }));
  return install(made, describe_end(*end, type));
}

long open_own_pair(OwnedFd& one, OwnedFd& other, int type) {
  // SOCK_RAW stands for SOCK_DGRAM.
  const Socket socket{.domain = AF_UNIX,
                      .type = kernel_option(one.get(), SOL_SOCKET, SO_TYPE),
                      .name = kUnnamed,
                      .peer = kUnnamed,
                      .peer_pid = process().pid};
  Description* ends[2];
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
    for (Description*& end : ends) end = &open_end(type);
    return Pipe::join(*ends[0], socket, *ends[1], socket), 0;
  }));
  AHEAD_PASS(install(one, describe_end(*ends[0], type)));
  return std::min(0L, install(other, describe_end(*ends[1], type)));
}

long bind_own(int fd, long (*bind_now)(const SyscallArgs&), const SyscallArgs& call) {
  if (!is_own(fd, Kind::unconnected)) return kUseMount;
  AHEAD_PASS(wait_until_committed("a socket"));
  AHEAD_PASS(with_pipe(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(require_settled(end));
    if (pipe.socket->domain == AF_UNIX && pipe.supervisor_files == 0) {
      if (!job().supervisor_files.has_room(SupervisorFiles::Claim::optional)) return kTurningReal;
      job().supervisor_files.add(pipe.supervisor_files = 1);
    }
    return pipe.socket->apply_options(fd), 0;
  }));
  AHEAD_PASS(bind_now(call));
  Socket* socket = own_socket(fd);
  if (!socket) return 0;
  socket->is_bound = true;
  socket->name = kernel_address_of(fd);
  if (struct stat status; has_path(socket->name)) {
    char path[sizeof socket->name.local.sun_path + 1] = {};
    memcpy(path, socket->name.local.sun_path, sizeof path - 1);
    const OwnedFd file(open_own(path, O_PATH | O_NOFOLLOW));
    const bool is_found = sys(SYS_fstat, file.get(), &status) == 0 &&
                          retry_on_restart([&] {
                            return deliver_to_supervisor({.slot = &own_pipe(fd)->path_fd},
                                                         static_cast<int>(file.get()));
                          }) == 0;
    if (is_found) socket->file = FileId::of(status);
  }
  return 0;
}

long listen_own(int fd, int backlog) {
  if (!own_socket(fd) || !own_socket(fd)->is_bound) return kUseMount;
  AHEAD_PASS(wait_until_committed("a socket"));
  return with_pipe(fd, [&](Pipe& pipe, Description&) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(sys(SYS_listen, fd, backlog));
    sys(SYS_fcntl, fd, F_SETFL, O_NONBLOCK);
    Socket& socket = *pipe.socket;
    socket.backlog = std::min<uint32_t>(backlog, SOMAXCONN);
    socket.peer_pid = process().pid;
    socket.takes_ipv4 = socket.domain == AF_INET || !kernel_option(fd, IPPROTO_IPV6, IPV6_V6ONLY);
    pipe.kind = Kind::listener;
    pipe.publish();
    return 0;
  });
}

long connect_own(int fd, const sockaddr* address, socklen_t length) {
  if (is_connected(fd)) return connect_again(fd);
  if (!is_own(fd, Kind::unconnected)) return kUseMount;
  Destination to;
  AHEAD_PASS(read_destination(*own_socket(fd), address, length, to));
  Pipe* listener = nullptr;
  AHEAD_PASS(with_job_lock(
      [&]() REQUIRES_JOB_LOCK { return find_listener(*own_socket(fd), to, listener); }));

  // The client needs a port that no outsider has. Binding takes one, and shows nobody anything.
  OwnedFd placeholder(-1);
  SocketAddress name{};
  if (const Socket& socket = *own_socket(fd); socket.is_tcp()) {
    placeholder.reset(sys(SYS_socket, socket.domain, SOCK_STREAM | SOCK_CLOEXEC, 0));
    name = loopback_address(socket.domain, host_of(to.address), 0);
    if (sys(SYS_bind, placeholder.get(), &name, name.length) < 0) return kUseMount;
    name = kernel_address_of(static_cast<int>(placeholder.get()));
  }
  Description *old = nullptr, *connected = nullptr;
  AHEAD_PASS(with_pipe(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(find_listener(*pipe.socket, to, listener));
    // Another process that has the socket would not see it connected.
    if (end.holders > 1) return listener->socket->is_public = true, kUseMount;
    if (!end.released.observe(actor())) return need_checkpoint();
    AHEAD_PASS(observe_state(end));
    Socket client = *pipe.socket;
    client.name = name;
    old = &end;
    connected = &queue_connection(*listener, client, end.state.flags, to);
    return 0;
  }));
  AHEAD_PASS(await_verdict());
  replace_socket(*old, *connected, placeholder);
  return connected->state.offset & Pipe::kConnecting ? -EINPROGRESS : 0;
}

long shut_down_own(int fd, int how) {
  if (!is_connected(fd) || own_socket(fd)->type == SOCK_DGRAM) return kUseMount;
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return -EINVAL;
  return with_pipe(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(observe_state(end));
    AHEAD_PASS(require_peer(pipe, end));
    const uint64_t bits =
        (how == SHUT_WR ? 0 : Pipe::kShutRead) | (how == SHUT_RD ? 0 : Pipe::kShutWrite);
    end.move(actor(), {end.state.offset | bits, end.state.flags});
    pipe.announce();
    pipe.partner->announce();
    return 0;
  });
}

long set_own_option(const SyscallArgs& call) {
  const auto [fd, level, name] =
      std::array{static_cast<int>(call.arguments[0]), static_cast<int>(call.arguments[1]),
                 static_cast<int>(call.arguments[2])};
  Socket* socket = own_socket(fd);
  uint64_t* option = socket ? socket->find_option(level, name) : nullptr;
  if (!option || (name == IPV6_V6ONLY && level == IPPROTO_IPV6 && is_connected(fd)))
    return kUseMount;
  uint64_t word;
  AHEAD_PASS(try_option(*socket, call, word));
  if (socket->is_bound) AHEAD_PASS(wait_until_committed("a socket") ?: call_now(call));
  return with_pipe(fd, [&](Pipe&, Description& end) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(observe_state(end));
    return end.edit(actor(), *option, word), 0;
  });
}

long get_own_option(const SyscallArgs& call) {
  const auto [fd, level, name] =
      std::array{static_cast<int>(call.arguments[0]), static_cast<int>(call.arguments[1]),
                 static_cast<int>(call.arguments[2])};
  const Socket* connection = connection_of(fd);
  if (connection && !connection->is_tcp() && level == SOL_SOCKET && name == SO_PEERCRED)
    return give_option(call, ucred{connection->peer_pid, static_cast<uid_t>(sys(SYS_geteuid)),
                                   static_cast<gid_t>(sys(SYS_getegid))});
  if (!own_socket(fd)) return own_pipe(fd) ? -ENOTSOCK : kUseMount;
  uint64_t word = 0;
  AHEAD_PASS(with_pipe(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    if (const uint64_t* option = pipe.socket->find_option(level, name))
      return word = *option, observe_state(end);
    // The placeholder knows the rest, unless it concerns the connection.
    const bool is_about_peer = level != SOL_SOCKET || name == SO_PEERSEC || name >= SO_PEERGROUPS ||
                               (name == SO_ERROR && pipe.is_reset());
    return pipe.partner && is_about_peer ? kTurningReal : 0;
  }));
  return word ? await_verdict() ?: give_option(call, static_cast<int>(word)) : kUseMount;
}

long sys_get_address(const SyscallArgs& call) {
  const int fd = static_cast<int>(call.arguments[0]);
  const bool of_peer = call.number == SYS_getpeername;
  if (!connection_of(fd))
    return descriptor(fd).is_ours() && !own_socket(fd) && !(descriptor(fd).flags() & O_PATH)
               ? -ENOTSOCK
               : call_now(call);
  if (of_peer && own_pipe(fd)) {
    AHEAD_PASS(with_pipe(fd, require_peer));
    AHEAD_PASS(await_verdict());
  } else if (SocketAddress real{.length = sizeof(sockaddr_un)}; of_peer) {
    AHEAD_PASS(sys(SYS_getpeername, fd, &real, &real.length));
  }
  const Socket& socket = *connection_of(fd);
  return give_address(of_peer ? socket.peer : socket.name, call.arguments[1], call.arguments[2]);
}

long send_own(int fd, std::span<const char> bytes, int flags) {
  if (!is_connected(fd) || flags & ~(MSG_DONTWAIT | MSG_NOSIGNAL | MSG_EOR)) return kUseMount;
  return readable(bytes.data(), bytes.size()) ? write_pipe(fd, bytes, flags) : -EFAULT;
}

long send_own_message(int fd, const msghdr* message, int flags) {
  if (!is_connected(fd) || !readable(message) || (message->msg_name && message->msg_namelen) ||
      message->msg_controllen > 0 || message->msg_iovlen > IOV_MAX ||
      !readable(message->msg_iov, message->msg_iovlen))
    return kUseMount;
  const std::span parts(message->msg_iov, message->msg_iovlen);
  size_t size = 0;
  for (const iovec& part : parts) size += std::min(part.iov_len, kGiB);
  std::span<char> bytes;
  if (join(parts, true, bytes) < 0 || bytes.size() != size) return kUseMount;
  return send_own(fd, bytes, flags);
}

long receive_own(const SyscallArgs& call) {
  const long* a = call.arguments;
  const int fd = static_cast<int>(a[0]);
  if (call.number == SYS_accept || call.number == SYS_accept4) {
    const int flags = call.number == SYS_accept4 ? static_cast<int>(a[3]) : 0;
    return accept_own(fd, a[1], a[2], flags);
  }
  const int flags = static_cast<int>(a[call.number == SYS_recvmsg ? 2 : 3]);
  if (call.number == SYS_recvmmsg || !can_receive(fd, flags)) return kUseMount;
  if (call.number == SYS_recvmsg)
    return receive_message(fd, reinterpret_cast<msghdr*>(a[1]), flags);

  const Socket socket = *own_socket(fd);
  const std::span bytes(reinterpret_cast<char*>(a[1]), std::min<size_t>(a[2], INT_MAX));
  const long size = receive(fd, bytes, flags);
  AHEAD_PASS(size);
  if (a[4]) AHEAD_PASS(await_verdict() ?: give_address(sender_of(socket, size), a[4], a[5]));
  return flags & MSG_TRUNC ? size : std::min(size, std::ssize(bytes));
}

}  // namespace ahead::run

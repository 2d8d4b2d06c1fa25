#include "run/runtime/syscalls/own_sockets.h"

#include <netinet/tcp.h>

#include <climits>

#include "run/runtime/kernel/guessed_bytes.h"
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/own_connections.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/transfers.h"

namespace ahead::run {
namespace {

using Kind = Pipe::Kind;

bool is_own(int fd, Kind kind) { return own_pipe(fd) && own_pipe(fd)->kind == kind; }

// The kernel would have reset or closed the connection by now, and does not know that yet.
bool is_leaving_connection(int fd) {
  const Pipe* pipe = own_pipe(fd);
  if (!pipe || !pipe->is_connection()) return false;
  const JobLock lock;
  return pipe->nature != Pipe::Nature::ours || pipe->is_reset() ||
         (pipe->has_sent_end() && pipe->partner->has_sent_end());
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
long receive_into(int fd, std::span<char> bytes, int flags) {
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

long receive(int fd, std::span<char> bytes, int flags) {
  return fill_buffer(bytes, [&] { return receive_into(fd, bytes, flags); });
}

// The sender has no name.
long give_no_address(socklen_t* length) {
  if (!writable(length)) return -EFAULT;
  return static_cast<int>(*length) < 0 ? -EINVAL : give(length, socklen_t{0});
}

long receive_message(int fd, msghdr* message, int flags) {
  if (!writable(message) || message->msg_iovlen > IOV_MAX ||
      !readable(message->msg_iov, message->msg_iovlen))
    return kUseMount;
  const std::span parts(message->msg_iov, message->msg_iovlen);
  std::span<char> bytes;
  AHEAD_PASS(join(parts, false, bytes));
  const long size = receive(fd, bytes, flags);
  AHEAD_PASS(size);
  AHEAD_PASS(await_verdict());
  const long got = std::min(size, std::ssize(bytes));
  AHEAD_PASS(scatter(bytes.first(got), parts));
  message->msg_controllen = 0;
  message->msg_flags = (size > got ? MSG_TRUNC : 0) | (flags & MSG_CMSG_CLOEXEC);
  if (message->msg_name) AHEAD_PASS(give_no_address(&message->msg_namelen));
  return flags & MSG_TRUNC ? size : got;
}

// ---- Options.

// What the kernel would make of it is found out on a socket that nobody else has.
long try_option(const Socket& socket, const SyscallArgs& call, uint64_t& word) {
  const long* a = call.arguments;
  const auto* value = reinterpret_cast<const int*>(a[3]);
  if (static_cast<socklen_t>(a[4]) != sizeof(int) || !readable(value) || *value < 0)
    return kUseMount;
  const OwnedFd spare(
      sys(SYS_socket, kernel_option(a[0], SOL_SOCKET, SO_DOMAIN), socket.type | SOCK_CLOEXEC, 0));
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

}  // namespace

int kernel_option(long fd, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  sys(SYS_getsockopt, fd, level, name, &value, &size);
  return value;
}

long open_own_pair(OwnedFd& one, OwnedFd& other, int type) {
  // SOCK_RAW stands for SOCK_DGRAM.
  const Socket socket{kernel_option(one.get(), SOL_SOCKET, SO_TYPE), process().pid};
  Descriptor ends[2];
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (!job().supervisor_files.has_room(SupervisorFiles::Claim::optional)) return kUseMount;
    for (Descriptor& end : ends) {
      end = {.kind = Descriptor::Kind::pipe,
             .cloexec = (type & SOCK_CLOEXEC) != 0,
             .shared = &Description::open(actor(), process(),
                                          {.flags = O_RDWR | (type & SOCK_NONBLOCK)})};
    }
    Pipe::join(*ends[0].shared, *ends[1].shared, socket);
    for (const Descriptor& end : ends)
      job().supervisor_files.add(end.shared->pipe->supervisor_files = 1);
    return 0;
  }));
  const int numbers[] = {static_cast<int>(one.get()), static_cast<int>(other.get())};
  AHEAD_PASS(install(one, ends[0]));
  AHEAD_PASS(install(other, ends[1]));
  // Whoever turns the pair real may have only one end, and the bytes for it go in at the other.
  for (const int fd : numbers) {
    const long sent = retry_on_restart(
        [&] { return deliver_to_supervisor({.slot = &own_pipe(fd)->path_fd}, fd); });
    if (sent < 0) return sys_close(numbers[0]), sys_close(numbers[1]), -ENFILE;
  }
  return 0;
}

long shut_down_own(int fd, int how) {
  if (!own_socket(fd) || own_socket(fd)->type == SOCK_DGRAM) return kUseMount;
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return -EINVAL;
  return with_pipe(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(observe_state(end));
    if (pipe.is_connection()) {
      if (!pipe.observe_writers(actor())) return need_checkpoint();
      const bool is_orderly = how == SHUT_WR || (how == SHUT_RDWR && pipe.unread() == 0);
      if (!is_orderly || pipe.has_sent_end() || pipe.is_reset()) return kTurningReal;
      pipe.note_order_of_ends();
    }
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
  if (!option) return kUseMount;
  uint64_t word;
  AHEAD_PASS(try_option(*socket, call, word));
  return with_pipe(fd, [&](Pipe&, Description& end) REQUIRES_JOB_LOCK -> long {
    AHEAD_PASS(observe_state(end));
    return end.edit(actor(), *option, word), 0;
  });
}

long get_own_option(const SyscallArgs& call) {
  const auto [fd, level, name] =
      std::array{static_cast<int>(call.arguments[0]), static_cast<int>(call.arguments[1]),
                 static_cast<int>(call.arguments[2])};
  // The kernel knows the creator by a real pid, which a rollback may have taken away.
  const Description* held = descriptor(fd).shared;
  const Socket* pair = held && held->pipe ? held->pipe->socket : nullptr;
  if (pair && !held->pipe->is_connection() && level == SOL_SOCKET && name == SO_PEERCRED)
    return give_option(call, ucred{pair->creator, static_cast<uid_t>(sys(SYS_geteuid)),
                                   static_cast<gid_t>(sys(SYS_getegid))});
  if (!own_socket(fd)) return own_pipe(fd) ? -ENOTSOCK : kUseMount;
  // For a listener that tells the length of its queue.
  const bool asks_info = level == SOL_TCP && name == TCP_INFO;
  if (is_own_listener(fd))
    return asks_info && has_queued_connection(fd) ? make_pipe_real(fd) ?: kRestart : kUseMount;
  // The kernel does not know how many bytes a connection has carried.
  const bool is_connection = own_pipe(fd)->is_connection();
  if (is_leaving_connection(fd) || (is_connection && asks_info))
    return make_pipe_real(fd) ?: kRestart;
  // A program asks after each connect that does not block.
  if (is_connection && level == SOL_SOCKET && name == SO_ERROR) return give_option(call, 0);
  uint64_t word = 0;
  AHEAD_PASS(with_pipe(fd, [&](Pipe& pipe, Description& end) REQUIRES_JOB_LOCK -> long {
    if (const uint64_t* option = pipe.socket->find_option(level, name))
      return word = *option, observe_state(end);
    // The kernel's pair knows the rest.
    return name == SO_ERROR && pipe.is_reset() ? kTurningReal : 0;
  }));
  return word ? await_verdict() ?: give_option(call, static_cast<int>(word)) : kUseMount;
}

long sys_get_address(const SyscallArgs& call) {
  const int fd = static_cast<int>(call.arguments[0]);
  if (call.number == SYS_getpeername && is_leaving_connection(fd))
    return make_pipe_real(fd) ?: kRestart;
  const bool is_no_socket =
      descriptor(fd).is_ours() && !own_socket(fd) && !(descriptor(fd).flags() & O_PATH);
  return is_no_socket ? -ENOTSOCK : call_now(call);
}

long send_own(int fd, std::span<const char> bytes, int flags) {
  if (!own_socket(fd) || flags & ~(MSG_DONTWAIT | MSG_NOSIGNAL | MSG_EOR)) return kUseMount;
  return readable(bytes.data(), bytes.size()) ? write_pipe(fd, bytes, flags) : -EFAULT;
}

long send_own_message(int fd, const msghdr* message, int flags) {
  if (!own_socket(fd) || !readable(message) || (message->msg_name && message->msg_namelen) ||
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
  const int flags = static_cast<int>(a[call.number == SYS_recvmsg ? 2 : 3]);
  if ((call.number != SYS_recvmsg && call.number != SYS_recvfrom) || !can_receive(fd, flags))
    return kUseMount;
  if (call.number == SYS_recvmsg)
    return receive_message(fd, reinterpret_cast<msghdr*>(a[1]), flags);

  const std::span bytes(reinterpret_cast<char*>(a[1]), std::min<size_t>(a[2], INT_MAX));
  const long size = receive(fd, bytes, flags);
  AHEAD_PASS(size);
  if (a[4]) AHEAD_PASS(await_verdict() ?: give_no_address(reinterpret_cast<socklen_t*>(a[5])));
  return flags & MSG_TRUNC ? size : std::min(size, std::ssize(bytes));
}

}  // namespace ahead::run

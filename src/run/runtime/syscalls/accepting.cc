#include "run/runtime/syscalls/accepting.h"

#include <poll.h>

#include "run/runtime/syscalls/own_sockets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/poll.h"

namespace ahead::run {
namespace {

using Queueing = Socket::Queueing;

// Takes the oldest queued connection whose socket `matches`. -EAGAIN if there is none.
long take_queued(Description& listener, int flags, Description*& taken,
                 auto matches) REQUIRES_JOB_LOCK {
  taken = listener.pipe->more_ends();
  while (taken && !(taken->state.offset & Pipe::kQueued && matches(*taken->pipe->socket)))
    taken = taken->next_end;
  // `written` stands for the earlier accepts.
  if (!listener.written.observe(actor())) return need_checkpoint();
  if (!taken) return -EAGAIN;
  if (!taken->moved.observe(actor())) return need_checkpoint();
  Record& record = taken->hold(actor(), process());
  listener.written.supersede(record);
  listener.last_use = record.at;
  taken->move(actor(), {0, O_RDWR | (flags & SOCK_NONBLOCK)});
  return 0;
}

long install_accepted(OwnedFd& placeholder, Description& accepted, int flags) {
  const long made = install(placeholder, describe_end(accepted, flags));
  AHEAD_PASS(made);
  if (accepted.pipe->nature != Pipe::Nature::ours) {
    // The client has made it real already.
    program().real_pipes_noticed = kCouldNotAdopt;
    retry_on_restart([&] { return make_pipe_real(static_cast<int>(made)); });
    sys(SYS_fcntl, made, F_SETFL, flags & SOCK_NONBLOCK);
  }
  return made;
}

// As in Linux, the connection is lost if its address cannot be given.
long with_address(long made, const SocketAddress& peer, long address, long length) {
  const long given = made >= 0 && address ? give_address(peer, address, length) : 0;
  if (given < 0) sys(SYS_close, made), forget(static_cast<int>(made));
  return given < 0 ? given : made;
}

long open_placeholder(const Socket& listener, int flags) {
  return sys(SYS_socket, listener.domain, listener.type | (flags & SOCK_CLOEXEC), 0);
}

long accept_queued(int fd, long address, long length, int flags) {
  OwnedFd placeholder(open_placeholder(*own_socket(fd), flags));
  AHEAD_PASS(placeholder.get());
  Description* accepted = nullptr;
  AHEAD_PASS(with_pipe(fd, [&](Pipe&, Description& own) REQUIRES_JOB_LOCK {
    return take_queued(own, flags, accepted, [](const Socket&) { return true; });
  }));
  return with_address(install_accepted(placeholder, *accepted, flags), accepted->pipe->socket->peer,
                      address, length);
}

// The kernel's listener never blocks for as long as it is the job's.
long accept_outsider(int fd, long address, long length, int flags) {
  pollfd queue{.fd = fd, .events = POLLIN};
  if (sys(SYS_poll, &queue, 1, 0) == 0) return -EAGAIN;
  own_socket(fd)->is_public = true;
  const long made = pass(syscall_args(SYS_accept4, fd, address, length, flags), "", "a socket");
  return count_holders(made, flags & SOCK_CLOEXEC, true);
}

// ---- After the listener has turned real.

// One for which the kernel's queue had no room. It is older than those that filled it.
long accept_left_over(Description& listener, long address, long length, int flags) {
  OwnedFd placeholder(open_placeholder(*listener.pipe->socket, flags));
  AHEAD_PASS(placeholder.get());
  Description* accepted = nullptr;
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK {
    return take_queued(listener, flags, accepted,
                       [](const Socket& one) { return one.queueing == Queueing::left_over; });
  }));
  return with_address(install_accepted(placeholder, *accepted, flags), accepted->pipe->socket->peer,
                      address, length);
}

// The kernel may give us a connection that the supervisor has made for one in the job's queue.
long accept_from_kernel(int fd, Description& listener, long address, long length, int flags) {
  SocketAddress peer{.length = sizeof(sockaddr_un)};
  OwnedFd made(take_input(syscall_args(SYS_accept4, fd, &peer, &peer.length, flags), "a socket"));
  AHEAD_PASS(made.get());
  ucred maker{};
  socklen_t size = sizeof maker;
  sys(SYS_getsockopt, made.get(), SOL_SOCKET, SO_PEERCRED, &maker, &size);
  const auto is_made_for = [&](const Socket& one) {
    if (one.queueing != Queueing::made_again && one.queueing != Queueing::stood_in_for)
      return false;
    if (one.is_tcp()) return peer.ipv4.sin_port == one.seen_from.ipv4.sin_port;
    return maker.pid == program().supervisor && peer.length == one.seen_from.length &&
           memcmp(&peer, &one.seen_from, peer.length) == 0;
  };
  Description* accepted = nullptr;
  const long found = retry_on_restart([&] {
    return with_job_lock(
        [&]() REQUIRES_JOB_LOCK { return take_queued(listener, flags, accepted, is_made_for); });
  });
  const bool cloexec = flags & SOCK_CLOEXEC;
  if (found < 0)
    return with_address(count_holders(made.keep(), cloexec, true), peer, address, length);
  program().touches_outside = true;
  const Socket& socket = *accepted->pipe->socket;
  return with_address(socket.queueing == Queueing::made_again
                          ? install(made, {.cloexec = cloexec, .shared = accepted})
                          : install_accepted(made, *accepted, flags),
                      socket.peer, address, length);
}

bool has_queued(const Pipe& listener) {
  const JobLock lock;
  return listener.next_queued() != nullptr;
}

}  // namespace

long accept_own(int fd, long address, long length, int flags) {
  Description* listener = descriptor(fd).shared;
  if (!listener || !listener->pipe || listener->pipe->kind != Pipe::Kind::listener)
    return kUseMount;
  if (flags & ~kCreationFlags) return -EINVAL;
  if (!own_pipe(fd)) {
    if (!has_queued(*listener->pipe)) return kUseMount;
    const long made = accept_left_over(*listener, address, length, flags);
    return made == -EAGAIN ? accept_from_kernel(fd, *listener, address, length, flags) : made;
  }
  while (own_pipe(fd) && own_pipe(fd)->kind == Pipe::Kind::listener) {
    long made = accept_queued(fd, address, length, flags);
    if (made == -EAGAIN) made = accept_outsider(fd, address, length, flags);
    if (made != -EAGAIN || descriptor(fd).flags() & O_NONBLOCK) return made;
    pollfd queues{.fd = fd, .events = POLLIN};
    const long woken = poll_once({&queues, 1}, nullptr, nullptr);
    AHEAD_PASS(woken == -EINTR && thread().restarts ? kRestart : woken);
  }
  return kRestart;
}

}  // namespace ahead::run

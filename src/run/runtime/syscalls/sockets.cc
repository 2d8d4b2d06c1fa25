#include "run/runtime/syscalls/sockets.h"

#include <sys/mman.h>
#include <sys/un.h>

#include <array>
#include "run/runtime/kernel/pointers.h"
#include "run/runtime/mm/access.h"
#include "run/runtime/syscalls/early_input.h"
#include "run/runtime/syscalls/epoll.h"
#include "run/runtime/syscalls/hand_over.h"
#include "run/runtime/syscalls/io.h"
#include "run/runtime/syscalls/offsets.h"
#include "run/runtime/syscalls/options.h"
#include "run/runtime/syscalls/own_connections.h"
#include "run/runtime/syscalls/own_sockets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/syscalls/pidfds.h"
#include "run/runtime/syscalls/pipes.h"
#include "run/runtime/syscalls/process_ids.h"
#include "run/runtime/syscalls/signals.h"
#include "run/runtime/syscalls/unseen_descriptions.h"
#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/cwd.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/mount_rule.h"
#include "run/runtime/vfs/private_tmp.h"
#include "run/runtime/vfs/streams.h"
#include "run/state/mount_errors.h"

namespace ahead::run {
namespace {

using SocketPath = char[sizeof sockaddr_un::sun_path + 1];

// False unless the address names a socket by its path.
bool read_socket_path(long pointer, size_t length, SocketPath& path) {
  const auto* address = reinterpret_cast<const sockaddr_un*>(pointer);
  constexpr size_t kPathAt = offsetof(sockaddr_un, sun_path);
  if (length <= kPathAt || length > sizeof *address || !address ||
      readable_bytes(address, length) < length)
    return false;
  if (address->sun_family != AF_UNIX || address->sun_path[0] == '\0') return false;
  memcpy(path, address->sun_path, length - kPathAt);
  path[length - kPathAt] = '\0';
  return true;
}

// Afterwards the kernel follows the path as the job would.
long prepare_path(const char* path, const Target& target) {
  AHEAD_PASS(wait_until_files_committed("a socket"));
  // The way to a guarded $TMPDIR leads through the daemon's gate.
  if (target.in_share || target.zone == Zone::temporary) AHEAD_PASS(await_daemon());
  return path[0] == '/' ? 0 : enter_real_cwd();
}

// Readies the file system for a call that reaches an existing socket.
long prepare_address(long pointer, size_t length, Ino& on_share) {
  SocketPath path;
  if (!read_socket_path(pointer, length, path)) return 0;
  // Every look-up of a user first tries a daemon that is seldom there. That need not wait.
  Target target;
  AHEAD_PASS(find(AT_FDCWD, path, 0, target));
  if (target.in_share && S_ISSOCK(target.inode.mode)) on_share = target.inode.ino;
  return prepare_path(path, target);
}

// Makes that call, which takes the address and its length.
long reach(Ino on_share, const void* address, socklen_t length, auto call) {
  const long result = call(address, length);
  if (on_share == Ino::none || !is_daemons_end(result)) return result;
  const uint32_t restarts = program().restarts_followed;
  await_mount(on_share);
  return job().daemon.restarts == restarts ? result : kRestart;
}

// From now on somebody outside may be able to tell when the socket is closed.
void note_peer(int fd) {
  program().touches_outside = true;
  if (Description* socket = descriptor(fd).shared) socket->has_outside_peer = true;
}

// This makes a name, as mkfifo does. In the job's own folders it must not take one that another
// process has been promised while this one waited.
long bind_to_path(const SyscallArgs& call, const char* path) {
  Target target;
  AHEAD_PASS(resolve_name(AT_FDCWD, path, target));
  AHEAD_PASS(prepare_path(path, target));
  note_peer(static_cast<int>(call.arguments[0]));
  if (!target.in_share && is_own_or_declared(target.zone))
    return change_names_now(std::array{&target}, call, "a socket");
  if (!target.in_share) return pass(call, "", "a socket");
  uint32_t mount = 0;
  AHEAD_PASS(begin_change(target.folder, mount));
  AHEAD_PASS(end_change(target.folder, mount, pass(call, "", "a socket")));
  // The kernel finds a bound socket by its inode, and the next mount has another for that name.
  if (const JobLock lock; Description* socket = descriptor(call.arguments[0]).shared)
    socket->is_bound_on_share = true;
  if (has_ended(mount)) end_in_doubt(MountLoss::socket);
  return 0;
}

// Sender and receiver go on to share one offset, which must therefore be the kernel's.
long make_passable(int fd) {
  if (is_hidden(fd)) return -EBADF;
  return hand_over_descriptor(fd, Recipient::anybody);
}

// Visits the descriptors in a message's control data, until `visit` gives an error.
long for_each_passed(std::span<char> control, auto translate, auto visit) {
  for (size_t at = 0; at + sizeof(cmsghdr) <= control.size();) {
    auto* header = reinterpret_cast<cmsghdr*>(&control[at]);
    if (header->cmsg_len < sizeof *header || header->cmsg_len > control.size() - at) return -EINVAL;
    at += CMSG_ALIGN(header->cmsg_len);
    if (header->cmsg_level != SOL_SOCKET) continue;
    if (header->cmsg_type == SCM_CREDENTIALS && header->cmsg_len == CMSG_LEN(sizeof(ucred)))
      translate(reinterpret_cast<ucred*>(header + 1)->pid);
    if (header->cmsg_type != SCM_RIGHTS) continue;
    for (int& fd : std::span(reinterpret_cast<int*>(header + 1),
                             (header->cmsg_len - sizeof *header) / sizeof(int))) {
      AHEAD_PASS(visit(fd));
    }
  }
  return 0;
}

// For a call that only the kernel can make.
long require_socket(int fd) {
  if (own_socket(fd)) AHEAD_PASS(make_pipe_real(fd));
  if (is_hidden(fd) || descriptor(fd).flags() & O_PATH) return -EBADF;
  return descriptor(fd).is_ours() ? -ENOTSOCK : 0;
}

// For a call that sends, or that must not overtake what has been sent.
long use_socket(const SyscallArgs& call, bool nonblocking) {
  AHEAD_PASS(wait_until_committed("a socket"));
  AHEAD_PASS(follow_copied_output(static_cast<int>(call.arguments[0])));
  AHEAD_PASS(await_backlog(static_cast<int>(call.arguments[0]), nonblocking));
  return pass(call, "", "a socket");
}

void count_received(msghdr& message, bool cloexec) {
  const std::span control(static_cast<char*>(message.msg_control), message.msg_controllen);
  const auto to_known = [](pid_t& pid) { pid = known_pid(pid); };
  for_each_passed(control, to_known, [&](int fd) {
    struct stat status;
    sys(SYS_fstat, fd, &status);
    if (S_ISSOCK(status.st_mode) || S_ISFIFO(status.st_mode)) count_holders(fd, cloexec, true);
    adopt_if_signalfd(fd, cloexec);
    adopt_if_file(fd, cloexec);
    return 0L;
  });
}

long leave_to_kernel(const SyscallArgs& call) {
  AHEAD_PASS(require_socket(static_cast<int>(call.arguments[0])));
  return await_true_input(static_cast<int>(call.arguments[0])) ?: use_socket(call, false);
}

}  // namespace

long sys_socket(int domain, int type, int protocol) {
  OwnedFd made(pass_by_option(syscall_args(SYS_socket, domain, type, protocol)));
  AHEAD_PASS(made.get());
  AHEAD_PASS(with_job_lock([] { return 0L; }));  // which waits at the cap
  const long fd = count_holders(made.keep(), type & SOCK_CLOEXEC, false);
  if (domain == AF_INET || domain == AF_INET6) note_new_socket(static_cast<int>(fd));
  return fd;
}

long sys_socketpair(int domain, int type, int protocol, int* ends) {
  AHEAD_PASS(sys(SYS_socketpair, domain, type, protocol, ends));
  OwnedFd one(ends[0]), other(ends[1]);
  if (const long own = domain == AF_UNIX ? open_own_pair(one, other, type) : kUseMount;
      own != kUseMount)
    return own;
  AHEAD_PASS(with_job_lock([] { return 0L; }));  // which waits at the cap
  for (OwnedFd* end : {&one, &other}) count_holders(end->keep(), type & SOCK_CLOEXEC, true);
  return 0;
}

long sys_setsockopt(const SyscallArgs& call) {
  const int fd = static_cast<int>(call.arguments[0]);
  const TcpSocket::Freedom freedom =
      freedom_with_option(static_cast<int>(call.arguments[1]), static_cast<int>(call.arguments[2]));
  limit_socket(fd, freedom);
  const bool leaves_it_ours = freedom == TcpSocket::Freedom::imitation;
  if (freedom != TcpSocket::Freedom::none && is_unseen_description(fd)) return call_now(call);
  // A connection has the options that its listener had when it was made, so it must be made for
  // good.
  if (is_own_listener(fd))
    return leaves_it_ours && !has_queued_connection(fd) ? pass(call, "", "a socket")
                                                        : leave_to_kernel(call);
  const bool is_connection = own_pipe(fd) && own_pipe(fd)->is_connection();
  const long own = is_connection && !leaves_it_ours ? kUseMount : set_own_option(call);
  if (own != kUseMount) return own;
  return is_connection && leaves_it_ours ? pass(call, "", "a socket") : leave_to_kernel(call);
}

long sys_shutdown(int fd, int how) {
  const long own = shut_down_own(fd, how);
  if (own != kUseMount) return own;
  AHEAD_PASS(leave_to_kernel(syscall_args(SYS_shutdown, fd, how)));
  return note_shutdown(fd), 0;
}

long sys_memfd_create(const char* name, unsigned flags) {
  OwnedFd made(sys(SYS_memfd_create, name, flags));
  AHEAD_PASS(made.get());
  struct stat status;
  AHEAD_PASS(sys(SYS_fstat, made.get(), &status));
  return install(made, {.kind = Descriptor::Kind::local,
                        .cloexec = (flags & MFD_CLOEXEC) != 0,
                        .zone = Zone::own,
                        .found_at = job().local.exposures.now(),
                        .own = {.flags = O_RDWR},
                        .id = FileId::of(status)});
}

long sys_bind(const SyscallArgs& given) {
  SyscallArgs call = given;
  const int fd = static_cast<int>(call.arguments[0]);
  auto length = static_cast<socklen_t>(call.arguments[2]);
  SocketAddress real;
  AHEAD_PASS(real.redirect(call.arguments[1], length, Follow::no));
  call.arguments[2] = length;
  AHEAD_PASS(require_socket(fd));
  if (const long asked = ask_about_network(call); asked != kUseMount) return asked;
  if (SocketPath path; read_socket_path(call.arguments[1], length, path))
    return bind_to_path(call, path);
  note_peer(fd);
  return await_closed_connections() ?: pass(call, "", "a socket");
}

long sys_connect(int fd, const sockaddr* address, socklen_t length) {
  if (const long own = connect_again(fd, address, length); own != kUseMount) return own;
  AHEAD_PASS(require_socket(fd));
  Ino on_share{};
  SocketAddress real;
  AHEAD_PASS(real.redirect(address, length));
  AHEAD_PASS(prepare_address(as_word(address), length, on_share));
  if (const long own = connect_own(fd, address, length); own != kUseMount) return own;
  if (readable(&address->sa_family) && address->sa_family != AF_UNIX &&
      !job().may_have_passed_on_environment.exchange(true)) {
    const JobLock lock;
    job().wakeups.supervisor = true;
  }
  if (const long asked = ask_about_network(syscall_args(SYS_connect, fd, address, length));
      asked != kUseMount)
    return asked;
  note_peer(fd);
  // With AF_UNSPEC this drops a connection and its input.
  if (readable(&address->sa_family) && address->sa_family == AF_UNSPEC)
    limit_socket(fd, TcpSocket::Freedom::none);
  AHEAD_PASS(await_true_input(fd) ?: wait_until_committed("a socket"));
  // A script that polls for its server has often started just before that listens.
  if (const long own = connect_own(fd, address, length); own != kUseMount) return own;
  return reach(on_share, address, length, [&](const void* to, socklen_t size) {
    return pass(syscall_args(SYS_connect, fd, to, size), "", "a socket");
  });
}

long sys_listen(int fd, int backlog) {
  show_cwd_if_server();
  AHEAD_PASS(require_socket(fd));
  note_peer(fd);
  AHEAD_PASS(pass(syscall_args(SYS_listen, fd, backlog), "", "a socket"));
  return adopt_listener(fd, backlog), 0;
}

long sys_sendto(const SyscallArgs& call) {
  const long* a = call.arguments;
  const int fd = static_cast<int>(a[0]);
  const std::span bytes(reinterpret_cast<const char*>(a[1]), static_cast<size_t>(a[2]));
  if (const long own = a[4] ? kUseMount : send_own(fd, bytes, static_cast<int>(a[3]));
      own != kUseMount)
    return own;
  AHEAD_PASS(require_socket(fd));
  if (const long asked = ask_about_network(call); asked != kUseMount) return asked;
  auto length = static_cast<socklen_t>(a[5]);
  long address = a[4];
  Ino on_share{};
  SocketAddress real;
  AHEAD_PASS(real.redirect(address, length));
  AHEAD_PASS(prepare_address(address, length, on_share));
  return reach(on_share, reinterpret_cast<void*>(address), length,
               [&](const void* to, socklen_t size) {
                 return use_socket(syscall_args(SYS_sendto, fd, a[1], a[2], a[3], to, size),
                                   a[3] & MSG_DONTWAIT);
               });
}

long sys_sendmsg(int fd, const msghdr* message, int flags) {
  if (const long own = send_own_message(fd, message, flags); own != kUseMount) return own;
  AHEAD_PASS(require_socket(fd));
  if (!readable(message)) return -EFAULT;
  Ino on_share{};
  msghdr copy = *message;
  SocketAddress real;
  AHEAD_PASS(real.redirect(copy.msg_name, copy.msg_namelen));
  AHEAD_PASS(prepare_address(as_word(copy.msg_name), copy.msg_namelen, on_share));
  alignas(cmsghdr) char control[2048];  // more than the most descriptors that one message takes
  if (copy.msg_controllen > sizeof control) return -ENOBUFS;
  if (readable_bytes(copy.msg_control, copy.msg_controllen) < copy.msg_controllen) return -EFAULT;
  copy.msg_control = memcpy(control, copy.msg_control, copy.msg_controllen);
  const auto to_real = [](pid_t& pid) { pid = pid == process().pid ? program().real_pid : pid; };
  PassedPidfds pidfds;
  AHEAD_PASS(for_each_passed({control, copy.msg_controllen}, to_real, [&](int& passed) {
    return make_passable(passed) ?: pidfds.exchange(passed);
  }));
  return reach(on_share, copy.msg_name, copy.msg_namelen, [&](const void* to, socklen_t size) {
    copy.msg_name = const_cast<void*>(to), copy.msg_namelen = size;
    return use_socket(syscall_args(SYS_sendmsg, fd, &copy, flags), flags & MSG_DONTWAIT);
  });
}

// Each message may pass descriptors, or name a socket by its path.
long sys_sendmmsg(int fd, mmsghdr* messages, unsigned count, int flags) {
  AHEAD_PASS(require_socket(fd));
  long sent = 0;
  for (mmsghdr& message : std::span(messages, std::min<unsigned>(count, UIO_MAXIOV))) {
    const long size = writable(&message) ? sys_sendmsg(fd, &message.msg_hdr, flags) : -EFAULT;
    if (size < 0) return sent ?: size;
    message.msg_len = static_cast<unsigned>(size);
    sent++;
    size_t whole = 0;
    for (const iovec& part : std::span(message.msg_hdr.msg_iov, message.msg_hdr.msg_iovlen))
      whole += part.iov_len;
    if (message.msg_len < whole) break;
  }
  return sent;
}

long sys_receive(const SyscallArgs& call) {
  const long* a = call.arguments;
  const int fd = static_cast<int>(a[0]);
  if (const long own = receive_own(call); own != kUseMount) return own;
  const bool accepts = call.number == SYS_accept || call.number == SYS_accept4;
  const int accept_flags = call.number == SYS_accept4 ? static_cast<int>(a[3]) : 0;
  if (accepts) {
    const long own = accept_own(fd, reinterpret_cast<sockaddr*>(a[1]),
                                reinterpret_cast<socklen_t*>(a[2]), accept_flags);
    if (own != kUseMount) return own;
  }
  const bool was_own_listener = accepts && is_own_listener(fd);
  AHEAD_PASS(require_socket(fd));
  if (was_own_listener) return kRestart;
  if (const long asked = ask_about_network(call); asked != kUseMount) return asked;
  const long flags = accepts ? 0 : call.arguments[call.number == SYS_recvmsg ? 2 : 3];
  if (flags & (MSG_OOB | MSG_ERRQUEUE)) return pass(call, "", "a socket");
  const long result = take_input(call, "a socket", flags & MSG_DONTWAIT);
  if (accepts && result >= 0) {
    if (is_abandoned_connection(fd, static_cast<int>(result)))
      return sys(SYS_close, result), kRestart;
    AHEAD_PASS(count_holders(result, accept_flags & SOCK_CLOEXEC, true));
    if (!thread().in_use.has_moved) inherit_freedom(fd, static_cast<int>(result));
  }
  if (result >= 0 && call.number == SYS_recvmsg)
    count_received(*reinterpret_cast<msghdr*>(a[1]), flags & MSG_CMSG_CLOEXEC);
  return result;
}

}  // namespace ahead::run

#include "run/runtime/syscalls/early_input.h"

#include <asm/ioctls.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <climits>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/transfers.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/held.h"

namespace ahead::run {
namespace {

using Freedom = TcpSocket::Freedom;

// A peek begins at the first byte that the kernel still has. What has been read already is copied
// again and again over one small piece of the scratch room, which stays in the processor's cache.
constexpr size_t kSkipPiece = 32 * kKiB, kMostAhead = 8 * kMiB;
// The window that a new connection has.
constexpr uint64_t kFirstWindow = 64 * kKiB;

bool may_read_ahead(int fd) {
  const Descriptor& socket = descriptor(fd);
  return socket.kind == Descriptor::Kind::outside && socket.shared &&
         socket.shared->tcp.freedom != Freedom::none;
}

struct Input {
  FileId id;
  uint64_t read = 0;  // of what the kernel has
  uint64_t unread = 0;
  uint64_t in_reach = 0;  // of those, for one call
  uint32_t reads = 0;
};

uint64_t read_ahead_of(FileId id) REQUIRES_JOB_LOCK {
  const Sink* sink = job().sinks.find(id);
  return sink ? sink->read_ahead : 0;
}

// A read of the kernel's would take the bytes that we peek at.
long admit_early_read(int fd) REQUIRES_JOB_LOCK {
  Description& socket = *descriptor(fd).shared;
  if (socket.tcp.readers_in_kernel > 0 || program().calls_outside > 0 || !may_read_ahead(fd))
    return kMustWait;
  return socket.moved.observe(actor()) ? 0 : need_checkpoint();
}

// Then nobody can read ahead during the present call.
bool is_sole_reader(int fd) {
  return descriptor(fd).shared->holders == 1 &&
         descriptor(fd).shared->released.at() <= job().journal.confirmed &&
         !program().is_threaded();
}

// The buffer has to hold a round trip's worth. SO_RCVBUF is capped at some 200 KiB and turns the
// kernel's own tuning off, but a high SO_RCVLOWAT grows it as far as that tuning may.
void enlarge_buffer(int fd) {
  for (const int mark : {static_cast<int>(kMostAhead), 1})
    sys(SYS_setsockopt, fd, SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
}

// kMustWait unless there are unread bytes. To the kernel a socket that has been read ahead to its
// end is still readable, so this looks again and again until more has come or the rest is taken.
long find_input(int fd, Input& input) {
  if (is_committed() || !may_read_ahead(fd)) return kMustWait;
  struct stat status;
  AHEAD_PASS(sys(SYS_fstat, fd, &status));
  input.id = FileId::of(status);
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    input.read = read_ahead_of(input.id);
    int queued = 0;
    sys(SYS_ioctl, fd, FIONREAD, &queued);
    if (queued == 0) return kMustWait;
    AHEAD_PASS(admit_early_read(fd));
    input.reads = descriptor(fd).shared->tcp.reads;
    if (input.read >= kFirstWindow / 2 &&
        !std::exchange(descriptor(fd).shared->tcp.has_large_buffer, true))
      enlarge_buffer(fd);
    const uint64_t reach = std::min<uint64_t>(queued, kMostAhead);
    input.unread = queued - std::min<uint64_t>(queued, input.read);
    input.in_reach = std::min(reach - std::min(reach, input.read), kLargestWrite);
    return input.in_reach > 0 ? 0 : need_progress_or_pause("input from a socket");
  });
}

// Returns the bytes, in the scratch room. It may find fewer than FIONREAD has told of, or none.
std::span<const char> peek(int fd, uint64_t skipped, size_t size) {
  const std::span<char> room = scratch<char>(kSkipPiece + size);
  iovec parts[kMostAhead / kSkipPiece + 1];
  msghdr message{.msg_iov = parts};
  for (uint64_t left = skipped; left > 0; left -= parts[message.msg_iovlen++].iov_len)
    parts[message.msg_iovlen] = {room.data(), std::min(left, kSkipPiece)};
  parts[message.msg_iovlen++] = {&room[kSkipPiece], size};
  const long got = sys(SYS_recvmsg, fd, &message, MSG_PEEK | MSG_DONTWAIT);
  return room.subspan(kSkipPiece, std::max(got - static_cast<long>(skipped), 0L));
}

// The arguments of read, readv, recvfrom or recvmsg.
struct Reception {
  bool decode(const SyscallArgs& call) {
    const long* a = call.arguments;
    single = {reinterpret_cast<void*>(a[1]), static_cast<size_t>(a[2])};
    parts = {&single, 1};
    if (call.number == SYS_readv) {
      parts = {static_cast<iovec*>(single.iov_base), single.iov_len};
    } else if (call.number == SYS_recvfrom) {
      flags = static_cast<int>(a[3]);
      name_length = a[4] ? reinterpret_cast<socklen_t*>(a[5]) : nullptr;
      if (a[4] && !writable(name_length)) return false;
    } else if (call.number == SYS_recvmsg) {
      flags = static_cast<int>(a[2]);
      message = static_cast<msghdr*>(single.iov_base);
      if (!writable(message)) return false;
      parts = {message->msg_iov, message->msg_iovlen};
      name_length = message->msg_name ? &message->msg_namelen : nullptr;
    } else if (call.number != SYS_read) {
      return false;
    }
    return !(flags & ~(MSG_DONTWAIT | MSG_NOSIGNAL | MSG_CMSG_CLOEXEC)) &&
           !(name_length && *name_length > INT_MAX) && parts.size() <= IOV_MAX &&
           readable(parts.data(), parts.size());
  }

  // 0 for a buffer that only the kernel can judge.
  size_t room(size_t most) const {
    size_t size = 0;
    for (const iovec& part : parts) {
      const size_t wanted = std::min(part.iov_len, most - size);
      if (part.iov_len > INT_MAX || writable_bytes(part.iov_base, wanted) < wanted) return 0;
      size += wanted;
    }
    return size;
  }

  bool deliver(std::span<const char> bytes) const {
    for (const iovec& part : parts) {
      const std::span to(static_cast<char*>(part.iov_base), std::min(part.iov_len, bytes.size()));
      if (!try_using(to, [&] { memcpy(to.data(), bytes.data(), to.size()); })) return false;
      bytes = bytes.subspan(to.size());
    }
    return true;
  }

  void finish() const {
    if (name_length) *name_length = 0;
    if (message) message->msg_controllen = 0, message->msg_flags = flags & MSG_CMSG_CLOEXEC;
  }

  iovec single;
  std::span<iovec> parts;
  int flags = 0;
  socklen_t* name_length = nullptr;
  msghdr* message = nullptr;
};

}  // namespace

long read_early(const SyscallArgs& call) {
  const int fd = static_cast<int>(call.arguments[0]);
  Reception reception;
  if (!may_read_ahead(fd) || !reception.decode(call)) return kMustWait;
  constexpr long kHasMoved = 0;
  long result = kHasMoved;
  while (result == kHasMoved) {
    Input input;
    AHEAD_PASS(find_input(fd, input));
    // After a short read, a program with an edge-triggered epoll sleeps until more arrives.
    const size_t size = reception.room(std::min(input.unread, input.in_reach + 1));
    if (size == 0 || size > input.in_reach) return kMustWait;
    const std::span<const char> bytes = peek(fd, input.read, size);
    result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
      // The supervisor or a sibling has taken some, so these are not the bytes that we meant.
      Description& socket = *descriptor(fd).shared;
      if (read_ahead_of(input.id) != input.read || socket.tcp.reads != input.reads)
        return kHasMoved;
      AHEAD_PASS(admit_early_read(fd));
      Sink* sink;
      AHEAD_PASS(find_sink(fd, input.id, sink));
      if (bytes.empty() || !reception.deliver(bytes)) return kMustWait;
      const Position change = actor().antecedents.change;
      Output& taking = hold(Output::Action::take_input, sink);
      actor().antecedents.change = change;  // the peer cannot tell when that happens
      taking.patch.length = bytes.size();
      job().sinks.apply(taking);
      socket.moved.supersede(taking);
      socket.last_use = socket.tcp.last_read_ahead = taking.at;
      socket.tcp.reads++;
      return std::ssize(bytes);
    });
  }
  AHEAD_PASS(result);
  AHEAD_PASS(await_verdict());
  return reception.finish(), result;
}

long await_true_input(int fd) {
  const Description* socket = descriptor(fd).shared;
  const bool may_be_ahead = socket && socket->tcp.last_read_ahead > job().journal.released;
  return may_be_ahead ? wait_until_committed("input from a socket", socket->tcp.last_read_ahead)
                      : 0;
}

long read_in_kernel(const SyscallArgs& call, const char* reason) {
  const int fd = static_cast<int>(call.arguments[0]);
  AHEAD_PASS(wait_until_committed(reason));
  if (!may_read_ahead(fd) || is_sole_reader(fd)) return await_true_input(fd) ?: call_outside(call);
  TcpSocket& socket = descriptor(fd).shared->tcp;
  {
    const JobLock lock;
    if (socket.last_read_ahead > job().journal.released) return kRestart;
    socket.reads++, socket.readers_in_kernel++;
  }
  const long result = call_outside(call);
  // Another thread may have closed it meanwhile.
  const JobLock lock;
  for (Hold& hold : process().holds) {
    if (&hold.description->tcp == &socket) socket.readers_in_kernel--;
  }
  return result;
}

long prepare_to_splice_from(int fd) {
  if (may_read_ahead(fd) && !is_sole_reader(fd)) limit_socket(fd, Freedom::none);
  return await_true_input(fd);
}

long await_early_input(int fd) {
  Input input;
  const long found = find_input(fd, input);
  return found == kMustWait ? await_true_input(fd) : found ?: 1;
}

void note_new_socket(int fd) {
  if (socket_option(fd, SO_PROTOCOL) != IPPROTO_TCP || socket_option(fd, SO_TYPE) != SOCK_STREAM)
    return;
  if (const JobLock lock; descriptor(fd).shared)
    descriptor(fd).shared->tcp.freedom = Freedom::imitation;
}

void inherit_freedom(int listener, int fd) {
  const JobLock lock;
  Description *parent = descriptor(listener).shared, *accepted = descriptor(fd).shared;
  if (parent && accepted)
    accepted->tcp.freedom = std::min(parent->tcp.freedom, Freedom::read_ahead);
}

TcpSocket::Freedom freedom_with_option(int level, int name) {
  const auto is_one_of = [&](int their_level, std::initializer_list<int> names) {
    return level == their_level && std::ranges::count(names, name) > 0;
  };
  if (is_one_of(SOL_SOCKET, {SO_REUSEADDR, SO_KEEPALIVE, SO_BROADCAST}) ||
      is_one_of(SOL_TCP, {TCP_NODELAY, TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_KEEPCNT, TCP_QUICKACK}) ||
      is_one_of(SOL_IP, {IP_TOS}) || is_one_of(SOL_IPV6, {IPV6_V6ONLY, IPV6_TCLASS}))
    return Freedom::imitation;
  const bool leaves_bytes = is_one_of(SOL_SOCKET, {SO_SNDBUF, SO_RCVBUF, SO_SNDTIMEO, SO_RCVTIMEO,
                                                   SO_LINGER, SO_REUSEPORT}) ||
                            is_one_of(SOL_TCP, {TCP_CORK, TCP_USER_TIMEOUT, TCP_CONGESTION});
  return leaves_bytes ? Freedom::read_ahead : Freedom::none;
}

void limit_socket(int fd, TcpSocket::Freedom most) {
  Description* socket = descriptor(fd).shared;
  if (!socket || socket->tcp.freedom <= most) return;
  const JobLock lock;
  socket->tcp.freedom = std::min(socket->tcp.freedom, most);
}

}  // namespace ahead::run

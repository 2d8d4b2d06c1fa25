#include "run/runtime/syscalls/transfers.h"

#include <sys/socket.h>
#include <sys/uio.h>

#include "run/runtime/syscalls/open.h"
#include "run/runtime/syscalls/table.h"

namespace ahead::run {
namespace {

// A call that moves some of one buffer. Its second and third arguments are left to be filled in.
struct Remainder {
  SyscallArgs call{};
  std::span<const iovec> parts;  // empty if the call is not one that must go on
};

Remainder remainder_of(const SyscallArgs& call, iovec& single) {
  const long* a = call.arguments;
  single = {reinterpret_cast<void*>(a[1]), static_cast<size_t>(a[2])};
  const auto parts_of_message = [&] {
    const auto& message = *reinterpret_cast<const msghdr*>(a[1]);
    return std::span<const iovec>(message.msg_iov, message.msg_iovlen);
  };
  switch (call.number) {
    case SYS_write:
      return {syscall_args(SYS_write, a[0]), {&single, 1}};
    case SYS_writev:
      return {syscall_args(SYS_write, a[0]),
              {static_cast<iovec*>(single.iov_base), single.iov_len}};
    case SYS_pwrite64:
      return {syscall_args(SYS_pwrite64, a[0], 0, 0, a[3]), {&single, 1}};
    case SYS_pwritev2:
      if (a[5] != 0) return {};  // the rest would lack its flags
      [[fallthrough]];
    case SYS_pwritev:
      return {syscall_args(a[3] == -1 ? SYS_write : SYS_pwrite64, a[0], 0, 0, a[3]),
              {static_cast<iovec*>(single.iov_base), single.iov_len}};
    case SYS_sendto:
      return {syscall_args(SYS_sendto, a[0], 0, 0, a[3] & ~MSG_FASTOPEN), {&single, 1}};
    case SYS_sendmsg:
      return {syscall_args(SYS_sendto, a[0], 0, 0, a[2] & ~MSG_FASTOPEN), parts_of_message()};
    case SYS_recvfrom: {
      int type = 0;
      socklen_t size = sizeof type;
      sys(SYS_getsockopt, a[0], SOL_SOCKET, SO_TYPE, &type, &size);
      if (type != SOCK_STREAM || (a[3] & (MSG_WAITALL | MSG_PEEK)) != MSG_WAITALL) return {};
      return {syscall_args(SYS_recvfrom, a[0], 0, 0, a[3]), {&single, 1}};
    }
    default:
      return {};
  }
}

// Which other argument is a descriptor too; 0 if none is.
size_t second_descriptor_of(const SyscallArgs& call) {
  if (call.number == SYS_splice) return 2;
  return call.number == SYS_tee || call.number == SYS_sendfile ? 1 : 0;
}

bool may_block_on_descriptor(const SyscallArgs& call) {
  constexpr long kCalls[] = {SYS_read,     SYS_readv,      SYS_write,       SYS_writev,
                             SYS_recvfrom, SYS_recvmsg,    SYS_recvmmsg,    SYS_sendto,
                             SYS_sendmsg,  SYS_sendmmsg,   SYS_accept,      SYS_accept4,
                             SYS_vmsplice, SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2};
  return second_descriptor_of(call) || (std::ranges::count(kCalls, call.number) > 0 &&
                                        !is_file(static_cast<int>(call.arguments[0])));
}

// High up, so that the program's next descriptor has the number that it would have had. -1 if there
// is none outside the range.
int duplicate_beyond(int fd, unsigned first, unsigned last) {
  for (int least = 960; least > 0; least /= 2) {
    const long made = retry_on_restart([&] { return sys_fcntl(fd, F_DUPFD_CLOEXEC, least); });
    if (made >= 0 && (made < first || made > last)) return static_cast<int>(made);
    if (made >= 0) sys(SYS_close, made), forget(static_cast<int>(made));
  }
  return -1;
}

void close_spares(Thread& user) {
  const auto ended = std::exchange(user.in_use, {});
  for (const std::optional<int> spare : {ended.first.spare, ended.second.spare}) {
    if (spare >= 0) retry_on_restart([&] { return sys_close(*spare); });
  }
}

}  // namespace

SyscallArgs begin_using_descriptor(const SyscallArgs& call) {
  auto& use = thread().in_use;
  const int fd = static_cast<int>(call.arguments[0]);
  const size_t second = second_descriptor_of(call);
  // A handler has run before the call could start over. Linux too would then go by the number.
  if (use.first.number != fd || use.call != call.number) stop_using_descriptor();
  if (!use.first.number && may_block_on_descriptor(call)) {
    use = {.call = call.number, .first = {fd}};
    if (second) use.second.number = static_cast<int>(call.arguments[second]);
  }
  use.has_moved = false;
  SyscallArgs redirected = call;
  if (use.first.spare) redirected.arguments[0] = *use.first.spare;
  if (use.second.spare) redirected.arguments[second] = *use.second.spare;
  return redirected;
}

void stop_using_descriptor() { close_spares(thread()); }

int present_number_of(int fd) {
  for (const Thread::UsedDescriptor& used : {thread().in_use.first, thread().in_use.second}) {
    if (used.spare && (used.number == fd || used.former == fd)) return *used.spare;
  }
  return fd;
}

int follow_descriptor(int fd) {
  thread().in_use.has_moved = false;
  return present_number_of(fd);
}

void keep_for_other_threads(unsigned first, unsigned last) {
  for (Thread& other : program().threads) {
    for (Thread::UsedDescriptor* used : {&other.in_use.first, &other.in_use.second}) {
      if (&other == &thread() || !used->number) continue;
      const auto fd = static_cast<unsigned>(used->spare.value_or(*used->number));
      if (fd < first || fd > last || used->spare == -1) continue;
      used->former =
          std::exchange(used->spare, duplicate_beyond(static_cast<int>(fd), first, last));
      other.in_use.has_moved = true;
      const JobLock lock;
      job().wakeups.wake_thread({program().real_pid, other.real_tid});  // it may poll the number
    }
  }
}

void drop_descriptors_of_other_threads() {
  for (Thread& other : program().ended_threads) close_spares(other);
}

long sys_getrandom(char* bytes, size_t size, unsigned flags) {
  size = std::min<size_t>(size, kLargestTransfer);
  for (size_t done = 0;;) {
    const long got = sleep_in(syscall_args(SYS_getrandom, bytes + done, size - done, flags));
    if (got <= 0) return done > 0 ? static_cast<long>(done) : got;
    done += got;
    if (done == size || thread().interrupted) return static_cast<long>(done);
  }
}

long finish_transfer(const SyscallArgs& call, size_t done) {
  iovec single;
  Remainder rest = remainder_of(call, single);
  size_t start = 0;  // of the part
  for (const iovec& part : rest.parts) {
    const size_t end = start + part.iov_len;
    while (done < end) {
      if (thread().interrupted) return static_cast<long>(done);
      rest.call.arguments[1] = as_word(part.iov_base) + static_cast<long>(done - start);
      rest.call.arguments[2] = static_cast<long>(end - done);
      if (rest.call.number == SYS_pwrite64)
        rest.call.arguments[3] = call.arguments[3] + static_cast<long>(done);
      rest.call.arguments[0] = follow_descriptor(static_cast<int>(rest.call.arguments[0]));
      const long moved = dispatch_once(rest.call);
      if (moved == kRestart) continue;
      done += std::max(moved, 0L);
      if (moved <= 0 || (done < end && !thread().was_cut_short)) return static_cast<long>(done);
    }
    start = end;
  }
  return static_cast<long>(done);
}

}  // namespace ahead::run

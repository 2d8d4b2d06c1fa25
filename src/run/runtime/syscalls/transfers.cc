#include "run/runtime/syscalls/transfers.h"

#include <sys/socket.h>
#include <sys/uio.h>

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

}  // namespace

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

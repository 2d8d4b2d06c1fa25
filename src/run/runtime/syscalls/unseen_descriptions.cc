#include "run/runtime/syscalls/unseen_descriptions.h"

#include <linux/rtnetlink.h>

#include "run/runtime/kernel/pointers.h"
#include "run/runtime/syscalls/own_sockets.h"
#include "run/runtime/syscalls/pass.h"
#include "run/runtime/vfs/local.h"

namespace ahead::run {
namespace {

// No address at all is the kernel's too.
bool names_only_kernel(long address, long length) {
  sockaddr_nl named{};
  return !address || (static_cast<socklen_t>(length) == sizeof named &&
                      take_bytes(&named, reinterpret_cast<void*>(address), sizeof named) == 0 &&
                      named.nl_pid == 0 && named.nl_groups == 0);
}

bool is_one_question(long bytes, size_t size) {
  nlmsghdr header{};
  return size >= sizeof header &&
         take_bytes(&header, reinterpret_cast<void*>(bytes), sizeof header) == 0 &&
         NLMSG_ALIGN(header.nlmsg_len) >= size &&
         (header.nlmsg_type == RTM_GETADDR || header.nlmsg_type == RTM_GETLINK);
}

}  // namespace

bool is_unseen_description(int fd) {
  const Description* opened = descriptor(fd).shared;
  if (!opened || descriptor(fd).kind != Descriptor::Kind::outside) return false;
  const JobLock lock;
  return !opened->pipe && !opened->has_outside_peer && opened->holders == 1 &&
         opened->released.at() == 0 && !program().borrows_memory &&
         opened->opened_at > (process().checkpoint ? process().checkpoint->at : process().born_at);
}

void prepare_to_end_connection(int fd) {
  Description* const socket = descriptor(fd).shared;
  if (!socket || !socket->has_outside_peer || descriptor(fd).kind != Descriptor::Kind::outside ||
      !is_committed() || thread().waits_at_end || program().borrows_memory ||
      is_held(*socket, fd) || kernel_option(fd, SOL_SOCKET, SO_TYPE) == 0)
    return;
  const JobLock lock;
  // The supervisor has a copy of a former channel, and of a socket that has been read ahead.
  const bool was_lent = socket->pipe || socket->is_counted || socket->tcp.last_read_ahead != 0;
  if (was_lent || socket->holders != 1 || socket->released.at() != 0 ||
      socket->opened_at <= std::max(process().last_checkpoint_at, process().born_at))
    return;
  process().expire_checkpoint();
  socket->has_outside_peer = false;
}

long ask_about_network(const SyscallArgs& call) {
  const long* a = call.arguments;
  const auto fd = static_cast<int>(a[0]);
  if (is_committed() || !is_unseen_description(fd)) return kUseMount;
  const int domain = kernel_option(fd, SOL_SOCKET, SO_DOMAIN);
  const int protocol = kernel_option(fd, SOL_SOCKET, SO_PROTOCOL);
  // That sends nothing, and getsockname then tells which way a packet would go.
  if (call.number == SYS_connect)
    return domain != AF_NETLINK && protocol == IPPROTO_UDP ? order_look_for_news() ?: call_now(call)
                                                           : kUseMount;
  if (domain != AF_NETLINK || protocol != NETLINK_ROUTE) return kUseMount;
  if (call.number == SYS_bind) return names_only_kernel(a[1], a[2]) ? call_now(call) : kUseMount;
  if (call.number == SYS_sendto) {
    const bool only_asks = is_one_question(a[1], a[2]) && names_only_kernel(a[4], a[5]);
    return only_asks ? order_look_for_news() ?: call_now(call) : kUseMount;
  }
  const long got =
      call.number == SYS_recvmsg ? sys(SYS_recvmsg, fd, a[1], a[2] | MSG_DONTWAIT) : -EAGAIN;
  return got == -EAGAIN ? kUseMount : got;
}

}  // namespace ahead::run

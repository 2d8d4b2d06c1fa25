// The calls on sockets. Each first tries own_sockets.h, and otherwise waits and asks the kernel.
#pragma once

#include <sys/socket.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_socket(int domain, int type, int protocol);
long sys_socketpair(int domain, int type, int protocol, int* ends);
long sys_setsockopt(const SyscallArgs& call);
long sys_sendmmsg(int fd, mmsghdr* messages, unsigned count, int flags);
long sys_memfd_create(const char* name, unsigned flags);
long sys_bind(const SyscallArgs& call);
long sys_connect(int fd, const sockaddr* address, socklen_t length);
long sys_listen(int fd, int backlog);
long sys_shutdown(int fd, int how);
long sys_sendto(const SyscallArgs& call);
long sys_sendmsg(int fd, const msghdr* message, int flags);
// accept, accept4, recvfrom, recvmsg and recvmmsg.
long sys_receive(const SyscallArgs& call);

}  // namespace ahead::run

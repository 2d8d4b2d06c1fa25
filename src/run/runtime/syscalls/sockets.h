#pragma once

#include <sys/socket.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// A call that makes descriptors which nobody else can see yet.
// A stream pair is two of the job's pipes, until something is done that only the kernel can do.
long sys_socket(int domain, int type, int protocol);
long sys_socketpair(int domain, int type, int protocol, int* ends);
long sys_setsockopt(const SyscallArgs& call);
long sys_use_socket(const SyscallArgs& call);
long sys_memfd_create(const char* name, unsigned flags);
// bind and connect.
long sys_use_address(const SyscallArgs& call);
long sys_listen(const SyscallArgs& call);
long sys_sendto(const SyscallArgs& call);
long sys_sendmsg(int fd, const msghdr* message, int flags);
// accept, accept4, recvfrom, recvmsg and recvmmsg.
long sys_receive(const SyscallArgs& call);

}  // namespace ahead::run

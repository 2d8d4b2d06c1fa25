#pragma once

#include <sys/socket.h>

#include "runtime/core/turn.h"

namespace ahead {

// A call that makes descriptors which nobody else can see yet.
long make_outside_descriptor(const Words& call);
long sys_memfd_create(const char* name, unsigned flags);
// bind and connect.
long sys_use_address(const Words& call);
long sys_sendto(const Words& call);
long sys_sendmsg(int fd, const msghdr* message, int flags);
// accept, accept4, recvfrom, recvmsg and recvmmsg.
long sys_receive(const Words& call);

}  // namespace ahead

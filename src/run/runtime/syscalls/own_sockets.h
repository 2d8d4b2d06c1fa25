// Socket pairs between the job's own processes. Each is two Pipes, until it is passed out or is
// used in a rare way, and then turns real (run/state/pipe.h). So is a TCP connection within the
// job (own_connections.h). Any other socket is the kernel's.
//
// The functions here give kUseMount if the call is for the kernel after all.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

inline Socket* own_socket(int fd) { return own_pipe(fd) ? own_pipe(fd)->socket : nullptr; }

// An option of the real socket that is a number, or 0.
int kernel_option(long fd, int level, int name);

// Takes over the kernel's new pair.
long open_own_pair(OwnedFd& one, OwnedFd& other, int type);
long shut_down_own(int fd, int how);

long set_own_option(const SyscallArgs& call);
long get_own_option(const SyscallArgs& call);
// getsockname and getpeername, for any socket.
long sys_get_address(const SyscallArgs& call);

long send_own(int fd, std::span<const char> bytes, int flags);
long send_own_message(int fd, const msghdr* message, int flags);
// recvfrom and recvmsg.
long receive_own(const SyscallArgs& call);

}  // namespace ahead::run

// Sockets between the job's own processes: Unix sockets, and TCP over the loopback interface.
//
// A connection is two Pipes. A new socket is the job's own until it is connected to something else
// or is used in a rare way, and then turns real (run/state/pipe.h).
//
// bind and listen wait and are real, since outsiders compete for the address and may connect at any
// time. So a listener has two queues: the kernel's for outsiders, and one in the job's memory for
// the job's own processes, whose connect finds it among Job::channels and never reaches the kernel.
//
// The functions here give kUseMount if the call is for the kernel after all.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

inline Socket* own_socket(int fd) { return own_pipe(fd) ? own_pipe(fd)->socket : nullptr; }

bool can_be_own(int domain, int type, int protocol);
// These take over the kernel's new sockets, as placeholders.
long open_own_socket(OwnedFd& made, int domain, int type);
long open_own_pair(OwnedFd& one, OwnedFd& other, int type);

long bind_own(int fd, long (*bind_now)(const SyscallArgs&), const SyscallArgs& call);
long listen_own(int fd, int backlog);
long connect_own(int fd, const sockaddr* address, socklen_t length);
long shut_down_own(int fd, int how);

long set_own_option(const SyscallArgs& call);
long get_own_option(const SyscallArgs& call);
// getsockname and getpeername, for any socket.
long sys_get_address(const SyscallArgs& call);

long send_own(int fd, std::span<const char> bytes, int flags);
long send_own_message(int fd, const msghdr* message, int flags);
// accept, accept4, recvfrom and recvmsg.
long receive_own(const SyscallArgs& call);

inline constexpr int kCreationFlags = SOCK_CLOEXEC | SOCK_NONBLOCK;
Descriptor describe_end(Description& end, int type);
// As the kernel gives an address: as much as there is room for, and its whole length.
long give_address(const SocketAddress& address, long buffer, long length_pointer);

}  // namespace ahead::run

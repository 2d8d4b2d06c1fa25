// TCP connections between two processes of the job, as from a build tool to its daemon.
//
// The kernel makes the connection, so its queue, its addresses and its options are real. Only the
// bytes then pass through the job's memory, as those of a socket pair do (own_sockets.h), from the
// connect on: those that are sent before the accept wait there for it. An orderly shutdown or close
// is undone like a pipe's, and the supervisor sends the real FINs once both ends have been closed.
//
// Every other way in which TCP ends or fills up turns the connection real, and is not imitated: a
// close with unread bytes or before the accept, a write to a closed peer, or 64 KiB unread. So does
// anything that may keep the job from accepting it. See journal/own-connections.md.
#pragma once

#include <sys/socket.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// These follow the kernel's listen, and its accept of `fd`.
void note_listener(int fd);
void note_accepted(int listener, int fd);
// Makes the call.
long connect_socket(int fd, const sockaddr* address, socklen_t length);
// Before a bind, which may be to a port that a closed connection still has in the kernel.
long await_closed_connections();

}  // namespace ahead::run

// TCP connections between two processes of the job, as from a build tool to its daemon.
//
// A listener of the job's is a channel (run/state/pipe.h) whose queue is in the job's memory. A
// process that connects to it has the kernel make both ends at once: under the job's lock it
// connects, and accepts from the supervisor's copy of the listener. So the addresses are real, and
// the kernel's queue never has the connection where anybody could find it. Putting the far end in
// the job's queue, and taking it from there, are steps that a rollback undoes. The bytes pass
// through the job's memory, as those of a socket pair do (own_sockets.h). An orderly shutdown or
// close is undone like a pipe's, and the supervisor sends the real FINs once both ends are closed.
//
// No rollback can disconnect a socket that a checkpoint has. So the connect runs ahead only if its
// socket is younger than the process's last checkpoint, and otherwise waits first.
//
// Outsiders' connections lie in the kernel's queue, and accepting one waits. While that queue has
// any, the job's own go there too, so those in the job's queue are always the older.
//
// Every other way in which TCP ends or fills up turns the connection real, and is not imitated: a
// close with unread bytes, a write to a closed peer, or 64 KiB unread. If it is still in the job's
// queue, its listener turns real with it: see supervisor/output/queued_connections.h. The choices
// are in journal/own-connections.md.
#pragma once

#include <sys/socket.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

inline bool is_own_listener(int fd) {
  return own_pipe(fd) && own_pipe(fd)->kind == Pipe::Kind::listener;
}

// Follows the kernel's listen.
void adopt_listener(int fd, int backlog);
// Each gives kUseMount if the call is for the kernel.
long connect_own(int fd, const sockaddr* address, socklen_t length);
long accept_own(int listener, sockaddr* address, socklen_t* length, int flags);
// As hiredis does, to learn how a connect that did not block has ended.
long connect_again(int fd, const sockaddr* address, socklen_t length);
// Follows the kernel's shutdown, which resets what is in a listener's queue.
void note_shutdown(int fd);
// Before others get a listener that has turned real. They could not fetch what is kept in front.
void require_whole_queue_in_kernel(int fd);
// Follows the kernel's accept of `fd`. True if nobody ever made that connection: see connect_own().
bool is_abandoned_connection(int listener, int fd);

// Of an own listener: whether the job's queue has a connection, and whether the kernel's has one.
bool has_queued_connection(int listener);
bool has_outside_connection(int listener) REQUIRES_JOB_LOCK;
// Before a bind, which may be to a port that a closed connection still has in the kernel.
long await_closed_connections();

}  // namespace ahead::run

// TCP connections between two processes of the job, as from a build tool to its daemon.
//
// The kernel makes the connection, so its queue, its addresses and its options are real. Only the
// bytes then pass through the job's memory, as those of a socket pair do (own_sockets.h). At the
// first close or shutdown, or when 64 KiB lie unread, it turns real again. So none of the ways in
// which TCP ends or fills up is imitated.
//
// A process that has connected to a listener of the job's *offers* its end, and the accept takes
// that up. If the first use of the end finds no accept in time, the connection stays the kernel's.
#pragma once

#include <sys/socket.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// These follow the kernel's listen, and its accept of `fd`.
void note_listener(int fd);
void take_up_offer(int listener, int fd);
// Makes the call.
long connect_and_offer(int fd, const sockaddr* address, socklen_t length);

// Before a use that the job could serve itself. Afterwards the end is the job's or the kernel's.
long settle_offer(int fd);

}  // namespace ahead::run

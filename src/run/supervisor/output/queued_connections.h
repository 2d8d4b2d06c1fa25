// What becomes of the connections in the queue of a job's own listener when that turns real, or is
// closed: see runtime/syscalls/own_connections.h.
#pragma once

#include "base/fd.h"
#include "run/state/job.h"

namespace ahead::run {

// Each takes the pipe that the connecting end reads, and leaves the connection without a far end.

// Connects the same socket again, from the same port, so that it lies in the kernel's queue.
void requeue_in_kernel(const Fd& listener, Pipe& connection) REQUIRES_JOB_LOCK;
// As the kernel does when a listener is closed.
void reset_queued(Pipe& connection) REQUIRES_JOB_LOCK;

// Has the kernel's listener drop every packet but this connection's, until admit_all(). An outsider
// who comes meanwhile sends again, and so cannot get ahead.
void admit_only(const Fd& listener, const Pipe& connection) REQUIRES_JOB_LOCK;
void admit_all(const Fd& listener);

// If an outsider is in the kernel's queue already, the job's connections are older and must not go
// behind it. The supervisor keeps their far ends instead, and the next accepts fetch those. The
// outsider keeps the listener readable until then.
void keep_in_front(Description& listener, Pipe& connection) REQUIRES_JOB_LOCK;
// The oldest, if there is any.
Fd take_from_front(const Description& listener) REQUIRES_JOB_LOCK;
// Resets those whose listener has been closed or shut down. True if others are left.
bool reset_abandoned_fronts() REQUIRES_JOB_LOCK;

}  // namespace ahead::run

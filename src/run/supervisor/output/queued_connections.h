// What becomes of the connections in the queue of a job's own listener when that turns real, or is
// closed: see runtime/syscalls/own_connections.h.
#pragma once

#include "run/state/job.h"

namespace ahead::run {

// Each takes the pipe that the connecting end reads, and leaves the connection without a far end.

// Connects the same socket again, from the same port, so that it lies in the kernel's queue.
void requeue_in_kernel(Pipe& connection) REQUIRES_JOB_LOCK;
// As the kernel does when a listener is closed.
void reset_queued(Pipe& connection) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

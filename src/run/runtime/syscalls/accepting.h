// Accepting on a listener that the job has made. Its own processes' connections wait in the job's
// queue, and outsiders' in the kernel's.
//
// When the listener turns real, the supervisor makes each queued connection again through the
// kernel. One that does not fit there, or that has turned real already, stays in the job's queue.
// For the latter the kernel's gets an empty connection in its stead, so that a poll sees it.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// kUseMount if it is the kernel's business alone.
long accept_own(int fd, long address, long length, int flags);

}  // namespace ahead::run

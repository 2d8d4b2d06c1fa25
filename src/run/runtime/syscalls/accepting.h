// Accepting on a listener that the job has made. Its own processes' connections wait in the job's
// queue, and outsiders' in the kernel's.
//
// When the listener turns real, the supervisor makes each queued connection again through the
// kernel, in order. One that does not fit there stays in the job's queue. The listener turns real
// with any connection that is still queued, and before the job connects to it through the kernel
// while some are.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// kUseMount if it is the kernel's business alone.
long accept_own(int fd, long address, long length, int flags);

}  // namespace ahead::run

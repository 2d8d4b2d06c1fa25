// How long this server's disk has lately taken to sync. A server of a cluster times its probes
// (cluster/disk_health.h), and a single server its log.
#pragma once

#include "base/clock.h"

namespace ahead::server {

// Both are safe on any thread.
void note_sync(Clock::duration took);
// The median of the last few, so that one stall does not make a disk sick.
std::chrono::nanoseconds recent_sync_time();

}  // namespace ahead::server

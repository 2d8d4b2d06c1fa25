// The supervisor's care of relays: see run/state/relay.h.
#pragma once

#include "run/supervisor/undo/signal_harvest.h"

namespace ahead::run {

// A signal that the relay with this pid has got, or a marker that its process has sent through it.
void pass_on_relayed(pid_t relay, siginfo_t info);
// For the reaper, of a child that is no real process of the job's. It has been stopped or ended by
// `signal`, or has exited if that is 0.
void pass_on_from_relay(pid_t pid, int signal, bool has_ended) REQUIRES_JOB_LOCK;

// The harvest's process is stuck in a call. It becomes a relay at some later look.
void keep_stuck_relay(SignalHarvest harvest) REQUIRES_JOB_LOCK;
// For housekeeping, on the thread that makes rollbacks, which is the tracer.
void look_after_relays() REQUIRES_JOB_LOCK;

}  // namespace ahead::run

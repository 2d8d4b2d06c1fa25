#pragma once

#include "run/runtime/kernel/program.h"
#include "run/runtime/kernel/upcalls.h"

namespace ahead::run {

// One that may be needed soon and is cheap now: taken only if that means no waiting.
// A program that has not been loaded yet has next to no memory.
void checkpoint_in_advance(bool before_loading);

// A parent that is about to sleep will need a checkpoint to hear from its child. Taken now, it is
// made while the child runs rather than after.
void checkpoint_while_idle();

// The steps of taking one. Reserving needs the job's lock, and gives null if the cap leaves no
// room.
Checkpoint* reserve_checkpoint(Process& owner, uint64_t cost) REQUIRES_JOB_LOCK;

// As fork, but the clone is the supervisor's child and the kernel writes its `pid`.
long clone_for(pid_t& pid);
// By a parked clone or a zygote that has one of kKeySignals: see supervisor/interrupts.h.
void report_key(int signal);
// Returns only if the supervisor makes this clone the process.
void park();

// The program goes on in a clone, and this real process becomes its relay: see syscalls/sessions.h.
// If it cannot be cloned, nothing happens.
void leave_session_keeper();

// Waits until the checkpoints that the job has now are dead, and have let go of what they hold.
void outlast_all_checkpoints(const char* reason);

}  // namespace ahead::run

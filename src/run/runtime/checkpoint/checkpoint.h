#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// Makes may_guess() true. After a rollback this returns a second time, in the clone, with kRestart.
long take_checkpoint();

// Whether the process can be cloned, and often, without slowing it much.
bool checkpoint_is_cheap();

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
// By a parked clone, of each signal that it gets.
void report_key(const siginfo_t& info);
// Returns only if the supervisor makes this clone the process.
void park();
// A process that takes in far more than it has will grow. If the next batch boundary would end its
// checkpoint, a new one is cheaper now than then.
void checkpoint_before_growing(uint64_t bytes);

}  // namespace ahead::run

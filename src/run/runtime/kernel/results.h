// What the runtime's functions return besides a count or minus an errno. No program sees these.
// AHEAD_PASS hands any negative result up, so each has a number of its own: one that two files
// shared would be taken, further up, for the other file's. They are not an `enum`,
// since they share expressions with counts and errnos, which GCC would warn of.
#pragma once

#include "run/runtime/arch/thread_layout.h"

namespace ahead::run {

// Any system call's handler may give these.
inline constexpr long kRestart = RESTART_CALL;  // make the system call again, from the start
inline constexpr long kAgain = -1001;     // satisfy Thread::need, then make this attempt again
inline constexpr long kUseMount = -1002;  // this cannot run ahead; wait, on the plain mount

// syscalls/pipes.h
inline constexpr long kTurningReal = -1003;   // an attempt of with_pipe() needs the kernel
inline constexpr long kWriterIsBusy = -1004;  // the reader lets the writer go on first
inline constexpr long kNotOurTurn = -1005;    // the bytes are kept for another reader

// syscalls/local_locks.cc
inline constexpr long kHeldOutside = -1006;    // a process outside the job has the lock
inline constexpr long kMayBeDeadlock = -1007;  // waiting for the lock would close a cycle

// mm
inline constexpr long kMustCommit = -1008;  // the process can go on only once it is committed
inline constexpr long kMustPin = -1009;     // the call cannot be made on a copy of its buffer

// vfs
inline constexpr long kLocksAreKernels = -1010;  // its file was handed over during mutate()
inline constexpr long kIsContended = -1011;      // it relies on a fact that keeps changing
inline constexpr long kIsForkCheap = -1012;      // find that out without the job's lock
inline constexpr long kReadKernel = -1013;       // read what no held write covers, likewise
inline constexpr long kAskKernel = -1014;        // LocalView must look a name up, likewise

}  // namespace ahead::run

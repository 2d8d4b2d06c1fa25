// Outsiders know a process by the pid that it started with: from a pid file, from `echo $!`, or
// from ps. A rollback puts a clone in its place, and only root could give the clone that pid. So
// the first real process does not die when it is replaced. It drops its memory and descriptors and
// stays as a relay, which hands every signal to the supervisor to be passed on. The reaper passes
// on SIGKILL and SIGSTOP, which a relay cannot catch.
//
// A process becomes its own relay in two ways. The supervisor, as its tracer, sends it to
// `relay_entry` at a rollback (supervisor/undo/signal_harvest.h). Or it goes there itself when it
// exits under a guess, since a rollback may yet bring it back.
//
// Invariants:
// - While Process::has_relay, the real process whose pid is Process::pid is that relay.
// - A relay never touches the job's memory, and has left its process group if it can.
// - It is killed once its process can no longer come back, and before that is forgotten.
#pragma once

#include <csignal>

namespace ahead::run {

// The first argument of relay_entry. The second is the supervisor's pid.
enum class RelayStart : int {
  end_thread = 0,  // for all threads but one
  rolled_back,     // stops at a breakpoint with its pending signals: (siginfo_t*, count)
  exited,
  exited_with_threads,
};

// At one breakpoint. If there are that many, another follows.
inline constexpr int kMostHandedOver = 64;

// One process cannot send another a signal that says SI_USER in a third's name. It sends this code,
// which the kernel no longer uses, and the runtime turns it back.
inline constexpr int kRelayedUserCode = SI_ASYNCNL;

}  // namespace ahead::run

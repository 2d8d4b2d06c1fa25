// What a process does once another real process has taken its place: see run/state/relay.h. A relay
// has every signal blocked, and never takes the job's lock.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "run/runtime/kernel/group_stand_in.h"
#include "run/state/relay.h"

namespace ahead::run {

// In entry.S, which first moves to a stack that outlasts the program's memory.
extern "C" [[noreturn]] void relay_entry(RelayStart how, pid_t supervisor);

// A relay that has had threads sheds them and its memory by starting the runtime with this option.
inline constexpr char kRelayOption[] = "--relay";
[[noreturn]] void run_relay();

// By a process that has a relay, once it has taken input. A signal that was sent before that input
// must act before the program sees it, so this waits until its relays have passed on all that they
// have, and the supervisor what outsiders have set for them.
void await_relayed_signals();

// The kernel takes the relay for the holder of a priority-inheriting mutex that has the process's
// first pid in it, so only the relay can hand that on to a waiter. `fd` is the file that it is in.
void have_relay_unlock(int fd, uint64_t offset);

// The process has made a group, which outsiders take to have the number of its first pid.
void have_relay_stand_for_group();

// Outsiders read /proc/PID/cwd at the process's first pid. The process must be committed.
void have_relay_enter_cwd();

// See exit_hold.h.
void have_relay_hold_exit(uint64_t ticket);

// For a process that has left the job (loader/plain_program.h), and whose relay keeps its locks and
// may have to stand in for it on a terminal. Passes signals straight on to its successor, of which
// `handle` is a pidfd, and exits when that has ended.
[[noreturn]] void relay_signals(int handle, const GroupStandIn& group);

}  // namespace ahead::run

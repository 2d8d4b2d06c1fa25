// Emacs has its terminal send it SIGIO for each key. F_SETOWN names a real process, which a
// rollback replaces, so such a process could take no checkpoint and paid a round trip for every
// `stat`.
//
// A terminal is therefore given the process's first pid. After a rollback that is its relay
// (state/relay.h), which passes SIGIO on. Keys come from outside, so the delay cannot be told.
//
// One socket can take the terminal's place. Its sender may be in the job and expect the signal at
// once, so the resumed process takes it over, and the relay only bridges the rollback.
#pragma once

#include <fcntl.h>

namespace ahead::run {

// After F_SETOWN has given `fd` to this real process. False if the process must then stay real.
bool own_terminal_by_first_pid(int fd, const f_owner_ex& owner);
// For what a relay cannot pass on: the descriptor that comes with a signal chosen by F_SETSIG.
void own_terminal_by_real_pid();
// Before a clone, which could not tell a socket whose owner has died from one that never had any.
// The descriptor may have been closed, and its number given to such a socket.
void forget_socket_without_owner();
// In a checkpoint that has just been resumed. A rollback leaves no relay if a debugger has the old
// process, and one that is stuck in a call takes no signals.
void own_terminal_if_no_relay();

}  // namespace ahead::run

// Job control in a session that the job has made itself, as tmux, screen and script do.
//
// The kernel stops a process for Ctrl-Z, or for using its terminal from the background, only if
// some member of its group has a parent in another group of the same session: a shell that could
// continue it. Otherwise the group is "orphaned": the signal is dropped, and the call fails with
// EIO. The real parent of every process of a job is the supervisor, which is in no such session, so
// there every group would count as orphaned. The runtime therefore does the kernel's part, for any
// group but that of the session's leader.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

inline constexpr uint64_t kTerminalStops = bit_of(SIGTSTP) | bit_of(SIGTTIN) | bit_of(SIGTTOU);

// After the process has moved to another group or session.
void note_job_control();
// The default action of one of those signals. Returns once the process has been continued.
void stop_by_signal(int signal);
// For a call that has failed with EIO. kRestart if that was for using the terminal from the
// background, and the group has now been told to stop.
long stop_if_in_background(const SyscallArgs& call);

}  // namespace ahead::run

// Pseudo-terminals that the job opens itself, as `script` and expect do.
//
// The kernel's pseudo-terminal is real from the start, and keeps its name and its session.
// The bytes and the modes are the job's: one Pipe for the input, which the
// master writes, and one for the output. The runtime plays the line discipline for what programs
// usually send, which is lines, an end of file, and their echo. A key that edits a line or sends a
// signal, or a rare mode, makes the terminal turn real (run/state/pipe.h).
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// For a device. Returns a descriptor, or kUseMount if it is no terminal of the job's own.
long open_own_terminal(Target& target, int flags);

long read_terminal(int fd, std::span<char> bytes);
long write_terminal(int fd, std::span<const char> bytes);
// That may write only a part, and then keeps other writers out until this.
void end_terminal_write(int fd);
long terminal_events(int fd, Pipe& pipe) REQUIRES_JOB_LOCK;
// kUseMount if the request is for the kernel's side of it.
long control_terminal(int fd, unsigned request, long argument);

}  // namespace ahead::run

// The one way out of the seccomp filter.
//
// A filter can never be removed, it needs no_new_privs, and it knows one ABI. So debuggers, setuid
// programs, sandboxes and 32-bit programs cannot run under it. Such a "plain program" runs on the
// plain mount instead, in a new child of the supervisor, which is not under the filter:
//
//   1. execve finds that the program needs this (plain_detection.h), and starts the runtime as for
//      any other. That closes descriptors, ends threads and releases a vfork parent as usual.
//   2. Instead of loading the program, the runtime waits until everything that the process may have
//      seen is saved, and gives the kernel the files and pipes behind its descriptors.
//   3. The supervisor starts a launcher, which is the runtime's program once more but belongs to no
//      job. Over a socket it gets the arguments, the descriptors and the process's attributes.
//   4. The launcher becomes the Process's real process, just as a resumed checkpoint would, and
//      calls execve. The job's kill and wait therefore reach the program itself, and its stops and
//      its exit status need no relaying. The old real process stays on as a relay (kernel/relay.h).
//
// Invariants: a Process leaves only once it depends on no open guess, and it never guesses again,
// so it is never rolled back. It has no runtime, and must never be sent a reserved signal. To the
// rest of the job, what it does to files is an outsider's doing: it is saved by the time that it
// has closed them, so a later guess about them is checked against it.
#pragma once

#include "run/runtime/loader/load.h"

namespace ahead::run {

// Steps 2 and 4, in place of load_and_enter().
[[noreturn]] void leave_job(const Launch& launch, const InitialStack& stack);

// The launcher's side of steps 3 and 4. The socket is its standard input.
[[noreturn]] void launch_plain_program();

}  // namespace ahead::run

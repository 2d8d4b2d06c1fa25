// Linux lets nobody write to a program that is running, and `cp -f` then makes a new file. The
// runtime maps a job's programs by itself, so the kernel does not know that they run. Each Process
// therefore says which file it runs, and the job's own processes go by that.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// For the descriptor from which a program is about to be loaded.
RunningProgram identify_program(int fd);
// Of a process of the job, if it is alive and has the runtime.
std::optional<RunningProgram> program_of(pid_t pid);

// Before a file, which exists, is opened for writing or truncated. -ETXTBSY if the job runs it.
long refuse_if_running(Target& file);
// The reverse, before execve: -ETXTBSY if the caller itself has the file open for writing.
long refuse_if_being_written(const Target& file);

}  // namespace ahead::run

// What one process of a job learns of another through /proc.
//
// The kernel shows a process as it is, with all that it has done on a guess: the program that it
// has started, its arguments, its memory. So the one who looks comes to depend on all that the
// other has done so far. That is noted after the kernel has answered, since the other may guess
// again until then.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// An attempt, for with_job_lock(). The other process must be running.
long depend_on_steps_of(Process& other) REQUIRES_JOB_LOCK;
// After a look at `real_pid`, which stood for the job's process `pid`. kRestart if it no longer
// does. It does nothing for the caller's own process.
long depend_on_process(pid_t pid, pid_t real_pid);

// The kernel knows no working folder in the share. This gives the one that another process has,
// with no inode if it is not in the share, or -EACCES if its memory may not be read.
long find_cwd_of(const ProcName& owner, SharedFile& folder);
// A copy of the entry, which may be changing unless it is the caller's own.
long find_descriptor_of(const ProcName& owner, int fd, Descriptor& entry);

// Of the runtime's own tables in that process, which may be the caller.
long copy_tables_of(const ProcName& owner, uintptr_t address, void* copy, size_t size);

// The kernel runs the runtime, but knows a local program by its mapping, also once it has been
// moved or removed. Gives what /proc/PID/exe reads for such a one.
long read_program_link(const ProcName& owner, Path& text);

}  // namespace ahead::run

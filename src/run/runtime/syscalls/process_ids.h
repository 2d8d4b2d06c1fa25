// Calls that take or give the id of a process, a thread or a process group.
//
// A rollback replaces a process by a clone, which the kernel knows by another pid; only root could
// choose it. The program goes on using the id that it has always had, its "known" id, so every call
// that names one is translated on the way in and on the way out. Most need only the role 'i' in the
// table of calls (syscalls/pass.h). Here are the ones that keep the id in a structure, in a clock's
// number, or beside a flag that says what it names. For /proc, see vfs/proc_view.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Turns the known id of a process or thread of the job into the real one.
long translate_pid(long& id);
// The reverse. An outsider's id stays as it is.
pid_t known_pid(pid_t real);

// getpriority, setpriority, ioprio_get and ioprio_set: a kind of id, and then the id.
long sys_priority(const SyscallArgs& call);
// These give the process something that the kernel keeps for the real one, and that a clone would
// not have: locked memory, a queue's notification, a semaphore with SEM_UNDO. So it takes no more
// checkpoints.
long claim_for_real_process(const SyscallArgs& call);
long sys_capset(const SyscallArgs& call);
long sys_capget(const SyscallArgs& call);
long sys_clock_getres(clockid_t clock, timespec* resolution);
long sys_getsid(pid_t pid);
long sys_getsockopt(const SyscallArgs& call);
// The commands of fcntl that say who gets SIGIO.
long signal_owner(int fd, int command, long argument);

}  // namespace ahead::run

// System V messages between the job's processes, as from each of fakeroot's commands to its daemon.
//
// Any process of the user can reach a queue by its key, and the kernel asks nobody. So the job
// keeps no message that lies in a queue. But the kernel gives a message straight to a receiver that
// is waiting, and that the job can do by itself. The sender offers its message in the job's memory,
// and stays in msgsnd until a receiver has taken it. An offer is taken only while the kernel's
// queue is empty. If nobody has taken it by the time that its sender is committed, the kernel makes
// the call.
//
// The sender learns nothing, and so must not be rolled back with the receiver. It goes on at once
// if the receiver depends on nothing that it does not, as when each has last heard from the other.
// Otherwise it stays until the taking is confirmed. The holder of an elided lock (semaphores.h)
// goes on in either case and leaves its offer standing, since the reply usually settles that.
//
// A receiver waits in the job, and looks at the kernel's queue every few milliseconds. That is so
// only for a queue that the job has made, and until an outsider's message is found there, or offers
// have gone untaken a few times. journal/system-v.md has the reasons.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// msgget, semget and shmget. Finding what exists already is only a look.
long sys_get_ipc_object(const SyscallArgs& call);
long sys_msgsnd(const SyscallArgs& call);
long sys_msgrcv(const SyscallArgs& call);
long sys_msgctl(const SyscallArgs& call);

// For the holder of an elided lock: waits until its last message has been taken for good. kUseMount
// if nobody takes it. It is then for send_request_by_kernel(), once the lock is real.
long settle_request();
void send_request_by_kernel(Position request);

}  // namespace ahead::run

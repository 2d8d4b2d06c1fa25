// System V semaphores are the kernel's, so a call on one waits for the process's guesses.
//
// With SEM_UNDO the kernel also keeps an adjustment for the process, which it applies when the real
// process ends. No call reads that back, and anybody's semctl can clear it, so steps that add up to
// zero may still leave one. A process that has made such a step therefore keeps its real process:
// it takes no more checkpoints, and its parent hears of its exit only from the kernel.
//
// But a lock under which processes only hand each other messages (messages.h), as fakeroot's do, is
// *elided*. Such a section touches nothing outside the job, so it could all have happened in an
// instant at which the semaphore was free, and the kernel need not hear of it. The job only keeps
// its own sections apart. That holds as long as:
//  - the holder makes no other call. If it does, it first takes the semaphore from the kernel;
//  - whoever has taken a message from within the section makes no other call until it has ended;
//  - neither has threads or shared memory, through which it could act with no call;
//  - nobody has used the kernel's semaphore when another process or a first message comes in.
// A section that must become real after it has passed a message, and finds that an outsider has
// had the semaphore meanwhile, has no true run, and ends the job. So a semaphore is never elided
// again once a section has become real, or an outsider has been seen to use it.
#pragma once

#include <sys/ipc.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Also for semtimedop.
long sys_semop(const SyscallArgs& call);
long sys_semctl(const SyscallArgs& call);

// Whether a process may make this call while it is in an elided section.
bool stays_in_section(const SyscallArgs& call);
// Comes before any other call.
long leave_section();
// Whether the process is to do that although it is asleep.
bool is_section_wanted_in_kernel() REQUIRES_JOB_LOCK;
// Before the process takes that offer. Gives what its part will then be, or kUseMount if it must
// not.
long join_section_of(const SystemVStep& offer, ElidedSection& joined) REQUIRES_JOB_LOCK;

// `which` is an index of SystemVObject::uses. The second corrects what the kernel has told of one.
void note_real_use(SystemVObject& object, int which) REQUIRES_JOB_LOCK;
void show_last_use(SystemVObject::Kind kind, int id, int which, pid_t& pid, time_t& time);
bool may_use_fully(const ipc_perm& rights);
// For the pid that the kernel names as an object's last user.
bool is_outsider(pid_t real_pid, const SystemVObject& object) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

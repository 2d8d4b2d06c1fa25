// The kernel's epoll set has the kernel's descriptors, and changing it or taking an event waits.
// The job's own pipes and eventfds are Interests in the process's memory instead, which a rollback
// restores. That is done only while one process uses the set, and it ends at execve, as memory
// does.
#pragma once

#include <sys/epoll.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long sys_epoll_create(int size);
long sys_epoll_create1(int flags);
long sys_epoll_ctl(int epoll, int operation, int fd, epoll_event* event);
long sys_epoll_wait(int epoll, epoll_event* events, int count, int milliseconds);
long sys_epoll_pwait(int epoll, epoll_event* events, int count, int milliseconds,
                     const uint64_t* mask);
long sys_epoll_pwait2(int epoll, epoll_event* events, int count, const timespec* timeout,
                      const uint64_t* mask);

// If `fd` is an epoll set, the kernel gets all of it, for good.
long hand_over_epoll(int fd);
// The same for those that are about to outlast execve.
long hand_over_inherited_epolls();
// Before `fd` is closed. It stays in its sets while it has a duplicate, as only the kernel's can.
long keep_in_epoll(int fd);
// Whether a wait on the set may tell that an outsider has sent nothing.
bool has_outside_members(int epoll);
// False if it has only ever had Interests.
bool has_had_kernel_members(int epoll);

}  // namespace ahead::run

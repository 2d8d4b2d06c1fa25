// Unix sockets that a job has bound on the share, across a restart of the daemon.
//
// The kernel finds a bound socket by its inode, and a new mount has another for the same file. So
// the binder's supervisor keeps the old one open, and the user's jobs reach it there, through
// /proc.
#pragma once

#include <sys/un.h>

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Just after the kernel has bound one to that path.
void keep_bound_socket(const char* path);

// False unless one of the user's jobs keeps that socket on a former mount.
bool find_former_socket(Ino socket, sockaddr_un& address);

}  // namespace ahead::run

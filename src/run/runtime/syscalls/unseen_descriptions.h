// Calls on a description of the kernel's that the process has only just opened for itself.
//
// While no checkpoint and no other process has it, and no outsider knows of it, any rollback that
// undoes such a call also closes the description. So a call whose whole effect stays in it need not
// wait. Programs make many as they start: getaddrinfo asks for the machine's addresses, Node makes
// its terminal nonblocking, and a JVM sets its coredump_filter.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

bool is_unseen_description(int fd);
// Whether it is such a description of the process's own coredump_filter.
inline bool is_own_setting(int fd) {
  return descriptor(fd).proc.is_text() && is_unseen_description(fd);
}
// For bind, connect, sendto and recvmsg. kUseMount unless the call only asks the kernel about this
// machine's addresses and routes.
long ask_about_network(const SyscallArgs& call);

}  // namespace ahead::run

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
// Just before the kernel's close. If nothing else has ever had this socket and the process is
// committed, its peer sees the end at once. So that close is no held effect, for which the
// process's next connect and next change would wait behind all that its siblings have on the way.
void prepare_to_end_connection(int fd);

}  // namespace ahead::run

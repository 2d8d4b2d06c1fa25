// A call that blocks on a pipe, socket or terminal goes on as Linux's would, whatever the runtime
// does meanwhile.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Linux ends a blocking write short only for a signal that the program handles. Here its channel
// may turn real, or the runtime's own signal may come: Thread::was_cut_short. This makes the rest
// of such a call, or of a recv with MSG_WAITALL, and returns how much has been moved in all.
long finish_transfer(const SyscallArgs& call, size_t done);

// A long one is trapped so that freezing its thread does not make it short.
long sys_getrandom(char* bytes, size_t size, unsigned flags);

// In Linux a call holds its description, so another thread may close the number and use it again.
// Ours go by number, and start over. So that thread first makes a duplicate for the call, which
// then starts over with that one, and closes it as it ends.
SyscallArgs begin_using_descriptor(const SyscallArgs& call);
void stop_using_descriptor();
// That duplicate, or `fd` if there is none.
int present_number_of(int fd);
// For a call that has moved some bytes, and so cannot start over: the number to go on with.
int follow_descriptor(int fd);
// Before the numbers from `first` to `last` are closed.
void keep_for_other_threads(unsigned first, unsigned last);
// In the child of a fork.
void drop_descriptors_of_other_threads();

}  // namespace ahead::run

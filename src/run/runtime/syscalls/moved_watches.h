// See run/state/watch_numbers.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// Makes any call. Only those on inotify descriptors are changed, and only after a restart.
long call_with_moved_watches(const SyscallArgs& call, long (*make_call)(const SyscallArgs&));

}  // namespace ahead::run

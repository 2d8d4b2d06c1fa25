// Handlers try a structure once and then use it in place, where another thread could unmap it, as
// when it frees the array that this one sleeps on in poll. So in a program with threads they are
// given copies, as the kernel makes, and the bytes that they change are written back.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

long call_with_copies(const SyscallArgs& call, long (*run)(const SyscallArgs&));

}  // namespace ahead::run

// Where a signal's frame goes.
//
// The kernel puts a frame of 3 to 11 KiB on a stack for every signal, and each trapped system call
// is a signal. The program's stacks cannot be relied on for that: a coroutine's may be nearly full
// or lie in write-protected shared memory, and another thread may make the alternate stack
// read-only. So the kernel's alternate stack is always the runtime's own stack, on which signals
// also nest by themselves. The program's alternate stack exists only here. When one of the
// program's handlers is to run, the runtime copies the frame to where the kernel would have put it.
#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// As sigaltstack, with good pointers.
long set_alternate_stack(const stack_t& stack);
stack_t describe_alternate_stack();

// Copies the thread's frame to the program's stack, and changes it so that leaving the runtime
// starts the handler, with `mask` blocked until it returns and `mask_after` from then on. False,
// and nothing has changed, if there is no room.
bool start_handler(const SignalAction& action, const siginfo_t& info, uint64_t mask,
                   uint64_t mask_after);
// As rt_sigreturn. That is trapped since it restores the mask and the alternate stack, and the
// kernel's are not the program's.
void return_from_handler();

}  // namespace ahead::run

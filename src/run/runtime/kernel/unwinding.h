// pthread_cancel unwinds a thread from wherever its signal finds it, to run the destructors. No
// unwinding table covers the stubs of sites.h or the runtime, so from there none would be run.
// The same goes for a handler that takes a backtrace or calls pthread_exit.
#pragma once

#include "run/runtime/kernel/thread.h"

namespace ahead::run {

// If the thread is on its way from a patched site to the runtime or back, this moves it to a place
// in the program's own code from which it goes on in the same way.
void move_to_own_code(Frame& frame);

}  // namespace ahead::run

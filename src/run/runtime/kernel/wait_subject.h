// Finds out for `--explain` what a wait was about. This asks no server and makes no guess.
#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// The thread's present call has just waited longer than any other has for this reason.
void note_longest_wait(Waits::Reason& reason, Time waited);

}  // namespace ahead::run

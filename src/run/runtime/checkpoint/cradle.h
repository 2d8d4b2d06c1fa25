// The runtime's side of run/state/cradle.h.
#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// These need the job's lock. Null if there is no cradle that takes new users for this state.
Cradle* find_cradle(Key state);
// One that has no clone yet. `cost` counts towards the cap for as long as it lasts.
Cradle& add_cradle(Key state, uint64_t cost);
void use_cradle(Checkpoint& checkpoint, Cradle& cradle, Handoff& start);

// Makes its clone; false if the kernel would not. To bring a process back, a child of the clone
// calls `resume` with the checkpoint's `start`.
bool fork_cradle(Cradle& cradle, void (*resume)(Handoff& start));

}  // namespace ahead::run

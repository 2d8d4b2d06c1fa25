// The runtime's side of run/state/zygote.h.
#pragma once

#include "run/runtime/checkpoint/kernel_state.h"

namespace ahead::run {

// Null if there is no zygote that takes new users for this state.
Zygote* find_zygote(const KernelState& state) REQUIRES_JOB_LOCK;
// One that has no clone yet. `cost` counts towards the cap for as long as it lasts.
Zygote& add_zygote(const KernelState& state, uint64_t cost) REQUIRES_JOB_LOCK;
void use_zygote(Checkpoint& checkpoint, Zygote& zygote, Handoff& start);

// Makes its clone; false if the kernel would not. To bring a process back, a child of the clone
// calls `resume` with the checkpoint's `start`.
bool fork_zygote(Zygote& zygote, std::span<char> command_line, void (*resume)(Handoff& start));

}  // namespace ahead::run

// The private memory of the simulated process that is in place: its stack, its Thread and its
// Program. Such a process must keep nothing on the heap across a call to the kernel.
#pragma once

#include <string>

namespace ahead::sim {

// Returns a stack pointer at which switch_stacks() starts `main`.
void* make_fresh_memory(void (*main)());
std::string save_memory(const void* stack_pointer);
void restore_memory(void* stack_pointer, const std::string& saved);

extern "C" void switch_stacks(void** save, void* stack_pointer);

}  // namespace ahead::sim

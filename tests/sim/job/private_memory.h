// The private memory of the simulated process that is in place: the runtime's stack, Thread and
// Program, and what it has mapped. The random program runs on that stack too, and must keep nothing
// on the simulator's heap across a system call.
#pragma once

#include <map>
#include <string>

namespace ahead::sim {

// A program has no more open, so the rest of the runtime's table need not be copied.
inline constexpr int kFewDescriptors = 64;

struct SavedMemory {
  std::string core;  // from the stack pointer to the descriptors
  std::map<char*, size_t> mappings;
  std::map<char*, std::string> pages;  // of those, that have been touched
};

SavedMemory save_memory(const void* stack_pointer);
void restore_memory(void* stack_pointer, const SavedMemory& saved);

long map_private_memory(size_t bytes);
void unmap_private_memory(long address);

char* top_of_first_stack();
// As the kernel would for the job's first process. Needs to be on that stack.
[[noreturn]] void start_runtime();

}  // namespace ahead::sim

#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace ahead::inline base {

// The path of another of our programs: they are all installed side by side.
std::string sibling_program(std::string_view name);

// As exec takes its arguments or environment. They point into `words`.
std::vector<char*> pointers_to(std::vector<std::string>& words);

// Lets this process open as many descriptors as its hard limit does.
void allow_many_descriptors();
size_t most_descriptors();
// All of the calling thread's but the three standard ones, and so any /dev/fuse.
void close_other_descriptors();

// A number that is the same for all processes in one user namespace.
uint64_t own_user_namespace();

// Names this thread, and keeps it from taking the processor from the thread that wakes it.
void run_in_background(const char* name);

// Lets `systemctl start` return, if this process is a service. See sd_notify(3).
void announce_ready();

}  // namespace ahead::inline base

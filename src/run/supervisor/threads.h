#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace ahead::run {

std::vector<pid_t> threads_of(pid_t pid);

// The first thread may end before the others, by pthread_exit, and the kernel then shows no memory
// and no folder under the pid. Gives the pid if no thread is left.
pid_t living_thread_of(pid_t pid);

// From the moment that the kernel begins to end it, until it has been reaped. `folder` is in /proc.
bool is_exiting(const std::string& folder);
// It runs no more code then, though closing its files may keep it from dying for long.
bool are_all_threads_exiting(pid_t pid);

}  // namespace ahead::run

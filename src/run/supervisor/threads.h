#pragma once

#include <sys/types.h>

#include <vector>

namespace ahead::run {

std::vector<pid_t> threads_of(pid_t pid);

// The first thread may end before the others, by pthread_exit, and the kernel then shows no memory
// and no folder under the pid. Gives the pid if no thread is left.
pid_t living_thread_of(pid_t pid);

}  // namespace ahead::run

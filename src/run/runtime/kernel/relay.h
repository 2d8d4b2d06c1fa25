// Outsiders know a process by the pid that it started with, as from a pid file. When another real
// process takes its place, the old one stays as a relay, which passes their signals on. The reaper
// passes on the two that a relay cannot catch, SIGKILL and SIGSTOP.
#pragma once

#include <sys/types.h>

namespace ahead::run {

// Passes signals on to `successor`, of which `handle` is a pidfd, and exits when that has ended.
// Every signal must be blocked. It never takes the job's lock.
[[noreturn]] void relay_signals(pid_t successor, int handle);

}  // namespace ahead::run

#pragma once

#include "run/state/process.h"

namespace ahead::run {

// Gives a clone what `renice`, `taskset` or `prlimit` have set for the real process that it is to
// replace, whose Process::last_settings have been read.
void keep_outsiders_settings(const Checkpoint& checkpoint) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

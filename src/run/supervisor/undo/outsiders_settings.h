// What `renice`, `taskset` and `prlimit` set from outside the job reaches one real process: the
// present one, or a relay. It must come to hold for the process, and outlast its rollbacks.
#pragma once

#include "run/state/process.h"

namespace ahead::run {

// Gives the real process what has been set for its relays, and them what it has, so that an
// outsider reads the right values there.
void share_settings_with_relays(Process& process) REQUIRES_JOB_LOCK;

// Before a rollback replaces the real process. Returns them as the kernel has them.
LastSettings note_last_settings(Process& process) REQUIRES_JOB_LOCK;
// Those of an earlier rollback, and then those of each thread but the first.
void forget_settings_of_threads(Process& process) REQUIRES_JOB_LOCK;
void note_settings_of_thread(Process& process, pid_t tid,
                             const LastSettings& settings) REQUIRES_JOB_LOCK;
// Gives a clone all that its process has not itself set since then.
void keep_outsiders_settings(const Checkpoint& checkpoint, bool has_ended) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

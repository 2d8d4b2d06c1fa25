// A process's part in keeping one copy of everything: see run/state/copies.h.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

void note_reading(Ino file);
// Before a write to a pipe or a temporary file. Every compiler writes one, so those count as copies
// only of what their writers, or the writers of pipes, have read.
void pass_on_readings();

// For a call that has held a write to a local file.
inline void note_local_copy(bool is_temporary) REQUIRES_JOB_LOCK {
  (is_temporary ? actor().copies.temporary : actor().copies.local) = actor().horizon;
  if (is_temporary) program().temp_horizon = actor().horizon;
}

// Before the change is journaled. `empties` is for Change::empties.
long put_behind_copies(const Mutation& mutation, const Plan& plan,
                       std::optional<Version>& empties) REQUIRES_JOB_LOCK;
long put_behind_copies(const Mutation& write) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

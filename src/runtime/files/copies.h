// A process's part in keeping one copy of everything: see job/copies.h.
#pragma once

#include "runtime/core/turn.h"

namespace ahead {

inline void note_reading(Ino file) { job().readings.note(file, job().journal.published()); }

// Part of a step that has held a write to a local file.
inline void note_local_copy(bool is_temporary) {
  (is_temporary ? program().temp_horizon : actor().copies.local) = actor().horizon;
}

// Parts of a step, before the change is journaled. `empties` is for Change::empties.
long put_behind_copies(const Mutation& mutation, const Plan& plan, std::optional<Version>& empties);
long put_behind_copies(const Mutation& write);

}  // namespace ahead

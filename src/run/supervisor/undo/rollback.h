// Undoes exactly what depends on some wrong steps. It all happens under the job's lock:
//
//   1. Work out the dependents from the unconfirmed records.
//   2. Turn their real processes into relays, or kill those that should never have been born.
//   3. Take back every unconfirmed effect, newest first, and make the survivors' again.
//   4. Resume the checkpoints.
#pragma once

#include <functional>

#include "run/state/dependents.h"
#include "run/supervisor/batches/draft.h"
#include "run/supervisor/undo/checkpoints.h"
#include "wire/local/cache_view.h"

namespace ahead::run {

// Is told of each real process for whose death the rollback may wait.
using BeforeKill = std::function<void(pid_t)>;

// `unconfirmed` must end at the journal's tail. Returns how many processes were rolled back.
size_t roll_back(
    const BatchRange& unconfirmed, const std::vector<JournalStep>& wrong, const CacheView& cache,
    Checkpoints& checkpoints, const BeforeKill& before_kill = [](pid_t) {}) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

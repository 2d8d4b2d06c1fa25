// What must be true of the job's shared state whenever its lock is free. A rollback rewrites more
// of that state than anything else does, and a mistake in it would otherwise show much later, as a
// wrong answer. These checks walk all of it, so they run only under --chaos and in the simulator.
#pragma once

#include "run/state/job.h"

namespace ahead::run {

// Fails an assertion if the journal, the processes, their checkpoints, descriptions and pipes, or
// the overlay disagree with themselves or each other.
void check_invariants() REQUIRES_JOB_LOCK;

// Fails an assertion if a record that stands depends on one that has just been `cancelled`. That is
// promise 4, worked out from the journal in another way than Dependents does it.
void check_no_dependent_survives(std::span<Record* const> cancelled) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

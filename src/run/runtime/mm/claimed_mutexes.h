// Robust mutexes in claimed mappings, such as those in LMDB's lock file. The kernel marks one when
// its holder dies, but it cannot reach a closed page. So a process notes where they are as it
// closes its pages, and the supervisor marks them if it is killed: see
// run/supervisor/claimed_mutexes.h.
#pragma once

#include "run/runtime/mm/claimed_mappings.h"

namespace ahead::run {

// Once no thread can store to the pages, and before the grant goes. False if the kernel must be
// given the files, since some mutex that is held would be marked by nobody.
bool note_claimed_mutexes() REQUIRES_JOB_LOCK;
bool holds_claimed_mutex(Thread& holder);

}  // namespace ahead::run

// What the supervisor does about a process that was killed while it held the job's lock.
#pragma once

#include "run/state/notes.h"

namespace ahead::run {

// Puts the job's memory back as it was when the process took the lock, which the caller has taken
// over. False if that cannot be done. See run/state/store_log.h.
bool take_back_unfinished_section() REQUIRES_JOB_LOCK;

// Whether this was sent in such a section, so that what it points to is not there.
bool was_taken_back(const Delivery& delivery) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

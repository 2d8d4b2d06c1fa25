// How calls on a file's bytes stay in step with the job's own pages of it:
// run/state/claimed_files.h.
#pragma once

#include "run/runtime/vfs/facts.h"

namespace ahead::run {

// Before these bytes are read from the overlay, where an open write does not have its own yet.
long require_sealed(Ino ino, ByteRun range) REQUIRES_JOB_LOCK;
// Before a call changes the bytes, and after that has been journaled. The first gives kRestart if
// the change is now for the mount to make.
long admit_change_of_pages(Ino ino) REQUIRES_JOB_LOCK;
void follow_change_of_pages(const Mutation& change) REQUIRES_JOB_LOCK;
// At an open or a lock: the job's mappings come to show what other clients have saved.
long refresh_claimed_file(Ino ino);

}  // namespace ahead::run

// A write to the share may join an earlier one of the same batch rather than be a record of its
// own: if it carries on where the newest record ends, or replaces bytes that one patch holds. A
// database rewrites its pages thousands of times, and each would cost the servers a block.
#pragma once

#include "run/state/records.h"

namespace ahead::run {

// For a planned write, by a process that has observed `through`. False if it needs a record.
bool merge_write(Process& actor, const Mutation& write, Description* through) REQUIRES_JOB_LOCK;

}  // namespace ahead::run

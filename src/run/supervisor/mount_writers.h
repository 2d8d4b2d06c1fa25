// The supervisor's part in run/state/mount_writers.h. Both take the job's lock.
#pragma once

#include "run/state/journal.h"

namespace ahead::run {

// Nothing up to `confirmed` can be undone any more.
void close_unused_writer_files(Position confirmed);
// A new daemon has mounted the share afresh, and the job's files stay open for writing there.
void reopen_writer_file();

}  // namespace ahead::run

// The supervisor's part in run/state/mount_writers.h. Each takes the job's lock.
#pragma once

#include "base/fd.h"
#include "run/state/journal.h"

namespace ahead::run {

// For the main thread. Another opens them, since that waits for the daemon. `main_root` is the top
// of mount 0, if we hold that.
void open_wanted_writer_files(const Fd& main_root);
// Nothing up to `confirmed` can be undone any more.
void close_unused_writer_files(Position confirmed);
// A new daemon has mounted the share afresh, and the job's files stay open for writing there.
void reopen_writer_file();

}  // namespace ahead::run

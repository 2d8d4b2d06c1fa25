// Stores to shared memory cannot be trapped, so a process that has any never depends on a guess.
#pragma once

#include "run/state/description.h"

namespace ahead::run {

// munmap is not trapped either, so this asks the kernel whether the last of it has gone.
bool shares_memory();
size_t count_writable_shared_mappings();
// A file of the share that the process has mapped through the mount; with Ino::none, any.
Description* find_mapping(Ino ino);
// Before it maps one so.
long hold_mapping(Ino ino, bool writable);
// The same under the job's lock, for a file that is on loan to nobody else.
long add_mapping(Ino ino, bool writable) REQUIRES_JOB_LOCK;
// After it has made any shared mapping.
void note_shared_memory(bool writable);
// Gives up the files of the share that were mapped through the mount.
void release_mappings() REQUIRES_JOB_LOCK;
// Gives up those that have been unmapped since, while other shared memory remains.
void release_unmapped();

}  // namespace ahead::run

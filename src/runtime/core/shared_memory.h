// Stores to shared memory cannot be trapped, so a process that has any never depends on a guess.
#pragma once

namespace ahead {

// munmap is not trapped either, so this asks the kernel whether the last of it has gone.
bool shares_memory();
// Gives up the files of the share that were mapped through the mount. Needs the job's lock.
void release_mappings();

}  // namespace ahead

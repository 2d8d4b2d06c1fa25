// Mappings of the share across a restart of the daemon.
//
// A dead mount's pages stay in memory, and give no sign that they are dead: loads get old bytes,
// and stores succeed and are never saved. Nothing tells which pages have stores that the mount had
// not saved, so a process that has ever been able to store to one is ended, as if it had lost a
// lock (run/supervisor/mappers.h). One that can only load stands still until there is a new mount,
// and then maps its files there.
#pragma once

#include "run/runtime/mm/table.h"
#include "run/runtime/vfs/mount_rule.h"

namespace ahead::run {

// Returns once the process's mappings are on a mount that is not known to be dead.
void follow_mount();
// After a page of a mapping could not be had: SIGBUS, or EFAULT for a call. True if that may have
// been for the daemon's end, and the mappings have now moved. `address` is null if it is not known.
bool follow_mount_after_fault(const void* address);
// A descriptor on the mount that can be mapped in its place, or an error. It outlasts an outage.
long reopen_mapped_file(const Mapping& mapping);
// msync, which gives no error for the daemon's end.
long sync_mapping(char* start, size_t length, int flags);

}  // namespace ahead::run

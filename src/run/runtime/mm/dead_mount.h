// Mappings of the share across a restart of the daemon.
//
// A dead mount's pages stay in memory, and give no sign that they are dead: loads get old bytes,
// and stores succeed and are never saved. So a process that has any stands still until there is a
// new mount, and then maps its files there. It brings along the stores that were not yet saved:
// see wire/local/given_pages.h. If stores may have been lost, the job ends. Until all its mappers
// have moved, the job does nothing else on the share, so nothing that follows from a lost store is
// saved.
#pragma once

#include "run/runtime/mm/table.h"

namespace ahead::run {

// Returns once the process's mappings are on a mount that is not known to be dead.
void follow_mount();
// msync, which outlasts the daemon.
long sync_mapping(char* start, size_t length, int flags);
// Waits for the daemon and the servers as a job does, however long that takes.
long await_servers_of(Ino file);

inline bool may_be_outage(long result) {
  return result == -EIO || result == -ENOTCONN || result == -ECONNABORTED;
}

// For a call on the mount that may be made twice. The mount gives up after the client's patience.
long outlast_outage(Ino file, auto call) {
  constexpr int kMostTries = 4;  // EIO may also be for good, as after a lost lock
  for (int tries = 1;; tries++) {
    const long result = call();
    if (!may_be_outage(result) || tries == kMostTries) return result;
    AHEAD_PASS(await_servers_of(file));
  }
}

}  // namespace ahead::run

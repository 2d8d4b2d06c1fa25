// The one rule for a call that the kernel makes on the mount, and that fails with the daemon or in
// an outage (run/state/mount_errors.h).
//
// If the call changes nothing, or provably had no effect, it waits for the daemon and the servers,
// and is made again with all its descriptors opened anew. Otherwise its process is ended.
#pragma once

#include "run/runtime/kernel/waiting.h"
#include "run/state/mount_errors.h"

namespace ahead::run {

// Ends the job with status 125. `ahead shell` only kills the process, unless that is the shell.
[[noreturn]] void end_in_doubt(MountLoss why);

// Waits for the daemon and for that file's servers, however long that takes. Gives 0 or kRestart.
long await_servers_of(Ino file);
// The same, but it asks no server unless an outage is known. It comes before a change, since the
// mount gives up after the client's patience, and could then not say what it has saved.
long await_end_of_outage(Ino file);

// For a call that may be made twice, and opens whatever it needs.
long outlast_outage(Ino file, auto call) {
  for (MountRetries retries;;) {
    const uint32_t mount = present_mount();
    const long result = call();
    if (!retries.allow(diagnose(mount, result))) return result;
    AHEAD_PASS(await_servers_of(file));
  }
}

// The two halves of change_once().
long begin_change(Ino file, uint32_t& mount);
long end_change(Ino file, uint32_t mount, long result);

// For a call that changes a name or an attribute, of `file` or in it. It gives kRestart if it is to
// be made again, since its paths may lead through a descriptor of the dead mount.
long change_once(Ino file, auto call) {
  uint32_t mount = 0;
  AHEAD_PASS(begin_change(file, mount));
  return end_change(file, mount, call());
}

}  // namespace ahead::run

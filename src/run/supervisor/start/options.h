#pragma once

#include <string>
#include <vector>

#include "base/limits.h"
#include "run/policy/switches.h"

namespace ahead::run {

// What `ahead run` was asked to do.
struct JobOptions {
  std::vector<std::string> command;
  // Runs the command on the plain mount, with no guesses. That gains the few calls that a job
  // refuses, such as ptrace, and no speed. It is off since every call may then take a round trip:
  // a small build took 137 times local disk's time over 40 ms (docs/speed.md). Turn it on when a
  // message advises it, or to rule speculation out as a cause. See journal/plain-programs.md.
  bool wait = false;
  // It is `ahead shell`, whose terminal may lag behind the share: run/state/copied_output.h.
  bool is_shell = false;
  // It stands for a user's login shell, which must start even if no client does.
  bool is_login_shell = false;
  // Lets standard output and error lag too, whatever they are. That saves a round trip each time
  // the job turns from printing to changing the share. It is off since whoever reads that output
  // may count on finding a line there once the share shows what came after it. Turn it on for a
  // command that prints as it works, unless somebody does. See journal/own-terminal.md.
  bool relays_output = false;
  // Says where the time went, and what caused each rollback. It is off since it adds to the
  // command's output. Turn it on when a job is slow: it traced 58 s of one build's 66 to their
  // cause. Its own cost was not measured. See journal/local-locks.md.
  bool explain = false;
  // The job is ended once it has waited so long for the servers or the daemon. It is off, at 0,
  // since an outage would then take a shell and an editor's text with it. It gains no speed. Set it
  // for a script that has something better to do than wait. See journal/outlasting-outages.md.
  int64_t patience_nanoseconds = 0;
  uint64_t max_undo = kDefaultMaxUndo;
  // The chance that a process's guesses in one batch include a wrong one. It gains rollbacks on
  // demand, and is off since they only slow a job, by how much was not measured. Turn it on in
  // tests, or to see whether a program survives being undone. See journal/audit.md.
  double chaos = 0;
  // Changes to the share need not wait for changes in these local folders, which saves a round trip
  // each time a tool turns from its cache to the share. The gain was not measured by itself:
  // undeclared, forty compiles with ccache took 14 s. None by default, since only the user can
  // promise that nothing but jobs uses a folder. Name one when that is so and --explain suggests
  // it. See journal/backdating.md.
  std::vector<std::string> private_folders;
  // The job's /tmp is its guarded $TMPDIR, so scratch files there cost no round trip: 60 of them
  // took 0.8 s instead of 10. It is off since the job then shares no file in /tmp with other
  // programs. Turn it on for flows that name /tmp themselves. See
  // journal/fewer-turns-on-local-disk.md.
  bool private_tmp = false;
  Policies policies;
  // The job's figures as JSON, and its timeline. Each is off if empty, since it needs a file to
  // write. Turn them on to compare runs, or to find what a job waits for. They gain no speed, and
  // their cost was not measured. See journal/build-speed.md and journal/deployment.md.
  std::string stats_file;
  std::string trace_file;
};

}  // namespace ahead::run
